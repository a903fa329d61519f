# 451. Large trips over roads with lights were admitted, and failed at their deadline

**Status:** partly fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** An idle box was asked for 250 roads with lights, at 4 to 12 departures. Of 20 trips, 10 were late and 3
more were refused only at the deadline. 0.5.0 is late too.

**Cause.** The work was estimated from guessed legs. One with stops costs about three times as much.

**Fix.** Once the replies are in, the node adds the work of their stops, and refuses then if it cannot finish. It also stops
asking in time for legs that all have stops, if that leaves the questions 130 ms.

**Cost.** A large trip waits less long for a silent expert. One that would just have been in time may be refused.

**What failed.** It is still an estimate. On a shared processor whose speed varied, 2 of 20 trips were late, by up to 16 ms.

**Test.** `tests/client/test_large_trips.py`, in which what is left is expected to fail. The finder's script passes: 9 trips
were refused within 70 ms. With no lights, none is late.
