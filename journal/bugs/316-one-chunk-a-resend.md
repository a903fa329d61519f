# 316. At heavy loss, a few small messages crossed a link one resend at a time

**Status:** fixed

**Found by:** the review of the checks, in the simulator

**How it showed.** An expert's link loses 60% of packets, and delays others by up to 1 s. It publishes 12 small changes 0.2 s apart, and then
a better offer. 10 s later poor answers had no label on 29 of 400 seeds. With no earlier changes they had none on 1.

**Cause.** Each change is a chunk of its own, and the stream is in order. While the peer was silent, a resend after the first had only
the oldest chunk, however small. So each change needed its own lucky packet, and the newest waited for them all.

**Fix.** Such a resend has the oldest chunk, and as many more as fit in 400 bytes, which any path carries. Labels are now missing on
3 of the 400 seeds, and on none with no earlier changes. Loss can still take every resend in a grace, which is part of bug 85.

**Cost.** A resend to a silent peer is still one packet, and may be up to 400 bytes longer.

**What failed.** One summary in flight, with later changes merged into the next, was worse: 42 of 400 seeds, and 5 with no earlier
changes. The newest change then waits for an acknowledgement too, which is lost as often. Filling the whole packet gave 1 of 400. It was
not kept, since it would make small chunks depend on a path that carries large packets.

**Test.** `tests/links/test_stream.py::test_small_messages_that_were_lost_one_by_one_all_come_with_the_next_resend`.
`tests/sim/test_pleas.py::test_an_expert_with_changes_queued_loses_most_packets` tells the story. It lacked a label on one seed in 1,300. Since [pleas](../pleas.md), a search of about 4,000 has found none.
