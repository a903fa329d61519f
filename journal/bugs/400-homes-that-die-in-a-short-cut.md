# 400. A poor answer can lack its label after a short cut in which the homes die

**Status:** fixed

**Found by:** the independent test of the routing fixes

**How it showed.** Askers, experts and two of their homes are cut off together, and the experts learn better offers. The homes die after 2 s, the cut heals after
7.8 s, and the experts are lost after 10.2 s. Some askers then get poor answers with no label. 0.5.0 does the same. In the simulator it shows on 1 of 12 seeds.

**Cause.** By the code, a home claims a supermajority until it dies, so the asker's silence is too short for a break. The expert's next pings can come
3.5 s after the asker's. `PRESENT_S + ASKER_BREAK_S < GRACE_S` leaves no time for that search.

**Fix.** An asker whose pings no hub answered for a second, and that is back after 3.6 to 6.6 s, probes the home that it heard last. That home may have hidden
`PRESENT_S` of the cut. If it is not heard within 2 s, or by 6.6 s if that is later, or has restarted, the silence is a break. From 6.6 s on, answers are labelled while the asker waits.
In 720 simulated stories of this kind, a label was missing in 3 before and in none after.

**Cost.** A phone whose home dies or restarts during its own short loss of signal labels for 130 s. In 384 short losses of signal with no death, the rule added
no break. With 20% packet loss it added one. Killing one, two or four of eight boxes labelled as many askers as before.

**What failed.** Counting the phone as alone until that home is heard. With 20% loss it added 14 breaks in 384, as the probes had too little time.

**Test.** `tests/sim/test_crashes_in_a_cut.py`. The models in `spec/` do not exercise this rule, which only adds labels.
