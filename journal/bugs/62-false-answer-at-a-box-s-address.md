# 62. Whatever answered pings at a missing box's address made phones label without end

**Status:** fixed

**Found by:** the independent test of routing, of the runtime and of the operator's tools

**How it showed.** With a retired, revoked or lapsed box left running, or a new box at a dead one's address,
riders' every answer was `catching_up` while the hubs vouched.

**Cause.** A phone takes a missing hub that answers pings, but does not become its home, for a second side
that keeps it out. A reply to a ping names nobody.

**Fix.** Only calls that nobody took count. One that is taken by another node, or meets a certificate that no
phone may accept, shows that the hub is not there. A phone's gauge `labelling` shows when it labels every
answer itself.

**Cost.** Such an address is tried only about every 28 s, so the real box is found later if it returns there
behind a cut.

**What failed.** Nothing.

**Test.** `tests/sim/test_false_answers.py` and `tests/secure/test_barred.py`. All four scripts pass on an
installed build.
