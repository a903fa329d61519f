# 917. A restored phone that reaches only newer boxes leaves its old answers in service

**Status:** limit

**Found by:** the random schedules, with `80117 --sleep`, `22245 --sleep` and `41126 --sleep`

**How it showed.** Keepers served 18 answers that their phones had replaced.

**Cause.** The phone was restored from a backup that knew only boxes which it could no longer reach. Its status says all along how long the old answers may be served.
In `22024 --sleep` the phone slept through the box's arrival, and woke behind a block. Nothing could have told it, which is [bug 86](86-box-never-heard-of.md).

**Fix.** A box that hears none of an older list's boxes calls the dialable phones that have checked in there, and they call back. That mends 41126. A phone behind a NAT is not helped.

**Cost.** While that lasts, up to 256 phones get a packet every 5 s.

**What failed.** A new box that keeps nudging every linked phone mends the story. But an idle phone's radio was then on for 595 s of 600, against 90.
It also works only in the simulator, where a phone keeps its port. A real one binds a new port at each start, and a fixed one would let networks track it.
The history has that commit and its revert. Keeping the roster outside the data folder is no use, since a restore puts the credentials back too.

**Why no design can do better.** 22245 shrinks to four faults: a phone is saved, a box is added, the two are cut off from the other boxes, and the phone is restored.
In run A it then starts. In run B it stays switched off. In A it can send only to addresses on its disk, none of which is in reach, and its NAT lets in nothing from any other.
So every hub has the same inputs in both. In B the deposit must be served, so it is in A. No hub has learned of the change, so the contract's 10 s have not begun, and the phone has no receipt.
Only something outside both the phone's disk and the network could tell it of the box, such as a seed's name in the DNS.

`47126 --sleep` is the same with no restore. The phone had been idle for 36 s when a box was added, so its NAT dropped its entry's calls. The cut came a second before its next check-in.

**Test.** `tests/sim/test_stranded_phones.py::test_a_new_box_that_has_lost_the_old_ones_calls_a_restored_dialable_phone`. `tests/known/test_untold_changes.py` is expected to fail.
