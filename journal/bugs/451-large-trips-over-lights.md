# 451. Large trips over roads with lights were admitted, and failed at their deadline

**Status:** partly fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** An idle box was asked for 250 roads with lights, at 4 to 12 departures. Of 20 trips, 10 were late and 3
more were refused only at the deadline. 0.5.0 is late too.

**Cause.** The work was estimated from guessed legs. One with stops costs about three times as much.

**Fix.** Once the replies are in, the node adds the work of their stops, and refuses then if it cannot finish.

**Cost.** A trip that would just have been in time may be refused.

**What failed.** It is still an estimate. On a shared processor whose speed varied, 2 of 20 trips were late, by up to 16 ms.
On a busy machine, a trip of many departures is sometimes refused, as it was before this fix.
That is why the outside script `many_departures_come_late` fails now and then. At a load of 30 on 32 cores, 3 of its 15 trips were refused as too large to finish, and 3 had no reply in time.

Ending the questions in time for legs that all have stops lost the answers of slow links (454), and was undone. So a large trip over
lights that waits for a silent expert may be refused near its deadline.

**Test.** `tests/client/test_large_trips.py`, in which what is left is expected to fail. The finder's script passes: 9 trips
were refused within 70 ms. With no lights, none is late.
