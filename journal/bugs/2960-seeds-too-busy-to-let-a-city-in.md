# 2960. The seeds are too busy with bridges to let a city in

**Status:** fixed

**Found by:** [the large run](../large-run.md)

**How it showed.** 10,000 boxes on 100 machines did not form through four seeds in 300 s. Each seed's process was 1 s behind, and spent half of its time on heartbeats. It was never released.

**Cause.** A new box reaches the others by a bridge to a seed, and kept it until it heard two thirds of the list. Each bridge brings two or more heartbeats a second.
A seed that is behind takes no new handshake. So where the seeds could not carry bridges for two thirds, nobody more got in, and no bridge ended.

**Fix.** On a list of over 256, a hub ends the bridges that lead to it until 16 are left. It ends only those that are 2 s old, and whose other end has reached all its neighbours that are present.
A bridge that is all that joins two groups has neighbours beyond it that cannot be reached, and stays. Marks that come as a list of seats are also read more cheaply. They were a quarter of a seed's time.

Each row is one simulated run through four slow seeds. A speed of 1 is a server's core.

| Boxes | Seeds' speed | Before | Now |
| ---: | ---: | --- | --- |
| 400 | 0.02 | 232 were in after 90 s | Formed in 51 s |
| 400 | 0.012 | 145 after 90 s | 362 after 90 s, and rising steadily |
| 1,000 | 0.04 | 365 after 84 s | Formed in 66 s |

Schedules 22000 to 22002, with `--boxes 140 --sleep`, gave the same replies, visits and receipts, byte for byte.
Two halves of 280 boxes, joined by one box or by one pair, found each other as soon as before, to within the 2 s between looks.
On real sockets and 7 cores, 1,000 boxes settled in 80 s, against 84 s before. Their seeds were no slower than the rest. **10,000 have not been played with the fix.**

Phones send no such heartbeats, and the lab draws their seeds from all the boxes of a large network. A crowd of them at four seeds was not played.

On 100 machines, [10,000 boxes then all heard each other](../large-run.md#the-second-try) after about 150 s.

**Test.** `tests/scale/test_forming.py::test_a_slow_seed_lets_every_box_in`.
