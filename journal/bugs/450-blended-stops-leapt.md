# 450. Between two hours, the times of a leg with stops leapt, and lay beyond both hours'

**Status:** partly fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** A leg's unlabelled `high_s` fell from 9,380 s to 213 s within a second of half past. Where half of
the trips stop, a median leapt from 16 s to 2 s on the hour. Of 3,000 made-up pairs of very unlike hours, `high_s`
moved by over 15% within a second in 238, and lay over 15% beyond both hours' in 121.

**Cause.** The two hours' trips were mixed. A mixture's median and interval leap as they cross the gap between its quick
and slow trips. To hold the median between the hours', all its times were then scaled, the interval and the mean too.

**Fix.** Nothing is scaled. The mixture is worked out at every tenth minute, each of its three times is held between the
two hours', and the leg moves steadily between those. So does a trip with one such leg. No leg of the 3,000 now leaps or strays.

**Cost.** The first departure of 250 legs with lights takes 56 ms in place of 38, and each further one 23 ms in place of 28.

**What failed.** A trip with stops on several legs still adds up their mixtures. With two such legs its median lay over 15% beyond
both hours' in 52 pairs, against 47 before; with three, in 26 against 34. With two, its worst leap at half past fell from 5.6 to 1.7 times.
Scaling only where the mean moved by under 20% did almost nothing for the median.

**Test.** `tests/model/test_blending.py`, in which what is left is expected to fail. The finder left no script.
