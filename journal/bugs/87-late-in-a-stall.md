# 87. A process that gets no processor time replies late

**Status:** open

**Found by:** the city's runs, and the independent test under load

**How it showed.** With the node stopped for 600 ms, a question over plain HTTP is answered after that. So is one through the Python client, if the app is
stalled. An outage among 2,000 packed phones once had 21 late replies, which nobody had matched to stalls.

**Cause.** Only the node, or the client's timer in the app, can refuse in time, and neither runs.

**Fix.** None is possible for a stall, and none was tried.

**Cost.** None.

**What failed.** The 21 were not traced, since that run was not played again at its size. With 20 phones and 16 boxes on `43d7d4b`, on a busy machine, the same
outage had one late reply, by 0.27 ms. The checker matched it to one of the run's 180 stalls.

**Test.** The two in `tests/known/test_stalls.py`, which are expected to fail.
