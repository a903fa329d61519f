# 85. Labels go missing in the cases that the model check assumes away

**Status:** limit

**Found by:** reading `spec/README.md` against the promise

**How it showed.** Each case now has a test. In the stories a better offer has stood in reach for 10 s.

| Case | Shown by | Unlabelled poor answers |
| --- | --- | --- |
| An expert's uplink loses 99% of packets | a story | 12 of 12 |
| It loses 60%, and delays others by up to 1 s, with 12 earlier changes still to deliver | a story on 400 seeds | some on 3 seeds. It was 29 before [bug 316](316-one-chunk-a-resend.md) was fixed |
| Cuts of 3 s follow one another | the model `Piles` | a counterexample of three cuts |
| An expert is blocked from each home that it turns to | a story | 12 of 12 |
| Cuts end only for the moment of each beacon | a story | 20 of 20 |
| One hub of 403 has cuts that heal for half a second | the model `Piles` | a counterexample of three cuts |
| One box of 102 is reached by one phone alone | a story | 1 of 1 |
| An asker's disk image is rolled back to before a cut | a story | 40 of 40 |

**Cause.** In each, those who vouch see just what they would see if a packet had been lost, or a phone or a box switched off, with no
better offer anywhere. The beacon case needs no other cut beneath it.

**Fix.** None. Seven were built, and none was kept.

**Cost.** None.

**What failed.**

| Case | Attempt | Result |
| --- | --- | --- |
| Cuts of 3 s | A hub is absent after 2 s, and not 3 | `Piles` passes with cuts of 3 s, and fails with cuts of 2 s. Phones lose their homes in a short pause, and two tests fail. Not kept. |
| One hub of 403 | A hub that leaves again within 5 s of its return is a break for all | `python -m spec` passes, with such moments at 403 hubs. But among 104 boxes, one in a crash loop (up for 3 s, down for 5) had 20 of 20 good answers labelled, against none. It would label a city for as long as it looped. Only its notice of a restart tells the two apart, and that takes 16 s to reach 4,000 hubs. Undone. |
| One box of 102 | Phones always ping every missing hub in their rosters | The story passes. But a roster has 100 hubs, so in a city of 4,000 it would find one such box in 40. Each phone would have to ping every dead box. Not kept. |
| A disk image is rolled back | Every start of a phone is a break | The story passes. After an ordinary restart 400 of 400 good answers are then labelled, against none. A node that starts with its app would label nearly all. Not kept. |
| Heavy loss | Whoever dialled a link resends every 20 ms | At 99% loss no seed of ten lacks a label, against all ten, for 1,277 packets in the grace against 56. At 99.9%, seven do. In `bench.triggers --small`, half-busy boxes no longer come back from `restart-all`. Not kept. |
| Blocked from each home | After 3 s with no acknowledgement, a phone dials every hub in its roster and gives each its summary | With 12 or 19 of 20 hubs blocked in turn, no label is missing. But slow hubs look the same, and half-busy boxes no longer come back from `restart-all` or `outage`. Not kept. |
| Cuts between beacons | Beacons come at random times | The story passes, only because its cuts keep the old rhythm. With a cut that lets just the home's packets through, 20 of 20 labels are missing. Not kept. |

The contract excuses the last two. No narrower rule catches a rollback. The phone has the same disk, clock and packets as one that was switched off
when the image was taken, and the hubs heard nothing from either.

**Why no rule can close the others.** Take a run Q with no fault, in which the expert learns nothing and is idle for some 10 s. It sends
nothing in that time, and the answers that follow are good. Build a run R that is the same, except that the expert learns a better answer as those
10 s begin, and no packet of its own arrives before the next reply. Every other node has the same inputs in both, and so gives the same reply. R needs a
label, so Q gets one. Every good answer in a sound network is some Q's. So a correct rule must label them all, or have every phone that may learn
something be heard every 10 s, and label the city for two minutes whenever one of two million is not. It remains to show that each case allows such an R.

- *Heavy loss.* It can take every packet that the expert sends. More resends make that rarer, but at no rate impossible.
- *Cuts between beacons.* The asker and the expert are cut off together, and the cut heals for just the moments in which the packets of Q cross it. The expert
  is in the asker's reach throughout. For its packets to share those moments it must send without pause.
- *Short cuts in a row.* That same run is one. A rule that sends more often sees cuts of 3 s, but not those between its own packets.
- *Blocked from each home.* Each hub is blocked as the expert first sends to it, and one that it has not tried keeps it in reach. To leave none, it must send
  to every hub in the city within the grace, and it knows 100. For a list of under 100 this is no proof: the phone can give its summary to all of them at once,
  at the price that the table shows.

Killing an expert's homes in turn, four or six of 20, showed no missing label: with six the answers were labelled. It takes blocks.

**A second reader's verdict, on 0.9.0.** The argument holds for loss that takes every packet of the expert's within the grace, and pleas do not change that. Lighter loss is a matter of odds, and is [bug 967](967-late-receipts.md).
It never covered the busy box, which does get the expert's packets. A plea now names its zones under a seal, which answers both objections to the attempt below. That case is now [bug 2583](2583-a-busy-box-among-many.md).

**Test.** `tests/known/test_missing_labels.py`, expected to fail. Each story passes with its trigger left out.
A rolled-back image also shares erased trips again: `tests/store/test_known_limits.py::test_erased_trips_are_not_shared_after_the_disk_image_is_rolled_back`.

**With deposits.** The argument above holds for any router. Two cases are gone: cuts of 3 s in a row, and one flapping hub among over 100. Any absence of 3 s now ends
that hub's own spell, and an entry marks a keeper that it cannot get to. Both are told in `tests/sim/test_piled_up_faults.py`. An offer that has a receipt counts whatever becomes of its device.

One case remains among over 100 boxes: the only box that an expert can reach is too busy to take its call. That box cannot tell which zones its caller knows,
so it can label all of them or none. On a shorter list it labels all, if [that caller says that it is stranded](1621-shut-door-labels-every-box.md). Among thousands, some box is always that busy.

**Blocked from each home is mended, among up to 100 boxes.** Once two hubs have taken a phone's call and then fallen silent on its change, it tries three more at a time for each further one.
Stalled hubs set that off too, at up to 6.6 dials a second, so it is rationed once a silent link has come back. Its story is in `tests/deposits/test_delivery.py`, with one box left of 20 or 100.
A mere renewal does not set it off while its receipt lasts. When 30 of 32 boxes died, that had a phone make up to 6.8 dials a second, on 5 of 13 seeds. The most is now 1.8, on 30 seeds.

**The busy box had another attempt** (`c7c88fe1`). A phone with a change and no home nudged a box that answered its pings but took no call. If that box was behind, it had every keeper label.
The story of 102 boxes passed. But anyone can forge a nudge, and one lagging box would label a whole city for 130 s. Naming the zones would show an onlooker where the rider drives. It was taken back.
