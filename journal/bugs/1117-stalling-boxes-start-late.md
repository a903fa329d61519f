# 1117. Starts and receipts are late among boxes that keep stalling

**Status:** partly fixed

**Found by:** the random schedules, once [their judge's excuses](../excuses.md) were taken back

**How it showed.** Thirteen schedules had starts of over 5 s, or late receipts. In each, boxes are *starved*: they run for 1 ms after each pause of up to 0.1, 0.3 or 1 s.

**Cause.** Seven were shrunk, and each needs its starving. The run's events did not tell of those pauses, so the judge took the boxes to be running.

- *The starved box is itself late* (21198, 21366, 21468, 22305, and the receipts of 20208 and 24008). A handshake needs several turns, and a dial gives up after 3 s.
- *A new phone's only seed is starved* (21352). A hub whose input has waited 80 ms takes no new caller, whatever made it wait.
- *Healthy seeds are slow, and crowded* (21469). Three at a twentieth of a core were called by some 70 wiped boxes, and three wiped phones were late. That is the crowd of [bug 79](79-failing-schedules.md), as in the trigger `half-join`.
  There 500 phones join through four seeds that are 15 or 38 times slower than a core. Their cryptography alone takes each seed 2.6 or 6.6 s, and 195 or 396 phones are late.

**Fix.** The judge was wrong, since [the contract asks neither of a paused node](../excuses.md#8-a-node-that-is-paused-again-and-again-1117). Twelve of the thirteen then pass. The crowd of 21469 is open. That seed passes or fails as other fixes change its draws. It now has five late starts.

**What failed.** A hub that takes callers however long they have waited, in the simulator only. It mended 21198 and 21366, but 8 phones of 21352 were still late, against 11. It was not kept, since that refusal is what saves a slow box from a crowd.

**A crowd, traced.** In `22059 --most-boxes 40 --sleep`, 25 wiped phones start together, and two of their four seeds are cut off. The other two run at a twentieth of a core.
One phone's first four dials fail, and it is ready after 6.6 s, where the others take 2.7. It loses four of those seconds in two gaps between pings. Once a hub has answered, a round pings only two addresses, and only an answer brings the next round sooner than 2 s.
One round got no answer from the two busy seeds, and another drew the two that were cut off. A new phone could ping all its seeds in each round, or keep its quick rounds with no answer. Neither has been tried, and both add to what a crowd sends.

In 21469, on `c12b9825`, nine wiped phones start at 14 s, among wiped boxes that are still joining. All four seeds run at a twentieth of a core. They lag by up to 0.9 s, and turn callers away throughout.
Four phones are ready in time. The other five knock at seeds and at starved boxes, and have no link until a seed takes them: f0 takes three at 19.3 to 19.5 s, and f1 one each at 22.5 and 23.6 s.
Each is ready within 0.3 s of its link, which is 5.5 to 9.7 s after its start. Two have no call open for 3 and 4 s, and why was not traced. The seed was not shrunk. Its late receipt is [bug 967's](967-late-receipts.md).

**Test.** `tests/sim/test_schedules.py::test_a_starved_box_counts_as_paused_only_while_it_is_starved`. `tests/known/test_coming_back.py::test_a_crowd_of_wiped_devices_that_reach_one_seed_is_ready_in_time` is expected to fail.
