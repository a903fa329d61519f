# 1060. A recorder that writes no fix while standing lost its red lights

**Status:** partly fixed

**Found by:** the third independent test of the clients

**How it showed.** Only green legs were stored, and a trip of 414 s was given 243 s, with no label.

**Cause.** A junction within a gap of over 20 s was not timed, however short the way across that gap.

**Fix.** A gap that is about one of the recorder's usual steps is timed, if it is at most 100 m, has a marked signal in it, or the recorder writes by distance. What the rider's pace does not explain is a wait. It goes to the junctions within the step by how likely a wait is before each, and a marked signal is ten times as likely. [matching.md](../matching.md#recorders-that-write-by-distance) has the figures.

**Cost.** A wait may count for a neighbouring road, as it does with a fix every 30 s. With steps of 100 m, 3.8% of legs are over 50% wrong, against 1.1% when those with waits were dropped.

**What failed.** The first rule took any gap that the rider's pace could cover in the usual limit. An independent test found that it timed a jammed tunnel as free, and that with a fix every 90 s, 102 of 379 legs on real tracks were over 50% wrong. Now none of 20 is, as before.
The second stopped at steps of 100 m, which left such a recorder's routes 16% too quick. It also gave every wait to the step's first junction, so with a fix every 50 m a short road's light slowed the road before it.
The third took any recorder's usual step. An independent test then put half of a tunnel's jam on the road before, with a fix every 30 s, and passed a steady tracker for one that writes by distance. So a recorder that goes by the clock, and pauses at unmarked lights, still loses waits in steps of over 100 m.

**On real trips** what is left is small. Porto's 976 taxi trips have a fix every 15 s, and 50,902 timed legs. Each fix within 10 m of the last one kept was taken out, as such a recorder would.
*Pace* is the timed legs' time over their free-flow time, against that of the whole traces.

| The longest step that may hold a wait at unmarked lights | Timed legs | Pace | Over 50% from the whole trace's time |
| --- | ---: | ---: | ---: |
| 100 m, as shipped | 50,874 | 1.002 | 3.75% |
| 200 m | 50,988 | 1.007 | 3.89% |
| Any usual step | 51,044 | 1.006 | 3.89% |

So the limit costs 0.3% of the legs there, and routes do not come out too quick. It stays, for the tunnels.

Judging evenness by the shortest step let one extra fix spoil a whole trace. It goes by the tenth percentile again.

**Test.** `tests/rides/test_matching.py`. The rest is expected to fail in `tests/known/test_wrong_matches.py`.
