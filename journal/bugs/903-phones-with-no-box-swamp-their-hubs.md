# 903. With no box, a thousand phones swamp their hubs

**Status:** partly fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** `no-fog` on 1,000 processes had 46% good answers and 8,179 late receipts, where 0.6.0 had 99.8%.

**Cause.** Batches between hubs stayed on detours, where their repeats queued without end. Phones sent all their records again at each change of a home,
and did not back off, since a hub that is a phone reported no load. Their syncs filled the one disk.

**Fix.** See [A thousand phones with no box](../no-boxes.md). One run on 22 cores then had 95.9% good answers, and kept all five promises.

**Cost.** For up to 55 s a keeper may ask through a home that the phone has left, and must then try another. Where the hubs are phones, no receipt is gathered from several sides.

**What failed.** Fewer check-ins after `init` alone gave 47.6%. While 80 phones choose their hubs, each record is sent 8.7 times, mostly because a home has changed.
Naming new homes at most every 10 s, while one of the old is left, gave 7.6. It was left out, since keepers would ask through homes that are gone.

**What is left.** [Three runs just after `init`](../where-the-time-goes.md#with-no-fog-box) had 98% good answers. Nearly all were labelled, and some receipts were late.
The share is still below 0.6.0's, and the phones take 11 cores against 6. Much slower hubs may not settle in 50 s. Since 0.9.0 an `init` that comes before they have waives no label until they are calm. See [Named disks](../named-disks.md).

**Test.** `tests/deposits/test_no_boxes.py` and `tests/deposits/test_syncs.py`.
`tests/known/test_overload.py::test_a_network_of_phones_forms_with_few_sends_of_each_record` is expected to fail.
