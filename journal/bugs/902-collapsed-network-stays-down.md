# 902. A large network that has collapsed does not recover under load

**Status:** open

**Found by:** [the runs of 10,000 boxes](../second-city.md)

**How it showed.** With a twentieth of a core each, 10,000 boxes gave no answers from their collapse until the run was stopped. They also collapsed once from 1,200 joins a second.

**Cause.** Not traced. One suspect is that a hub which hears under two thirds pings every missing hub each 3 s.

**What failed.** No fix was tried. Two ways into an overload are mended (901, 904), but the run has not been played again.

**Test.** None. It has shown only among thousands of boxes on many machines, and a test of the suspect would not show that it is the cause.
