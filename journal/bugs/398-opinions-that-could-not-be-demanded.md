# 398. After a cut, rare questions can go on leaving a new offer out of the consensus

**Status:** fixed

**Found by:** the random schedules

**How it showed.** Schedules 910635 and 910825 failed with `unpooled_offer`. In the simulator, five questions 10 s apart after a cut never
pool a slow expert's new offer, and have no label. With no cut they pool it.

**Cause.** In 910635 a hub was back from a cut, so it could keep an opinion for only 8 s. Its questions came 15 to 29 s apart, and no reply need wait
for an opinion. So each opinion was let go before the next question. In 910825 the expert could reach only a box that it had
never heard of. That is [known issue 86](86-box-never-heard-of.md), which the schedules applied only to labels and poor answers.

**Fix.** A keeper doubted its agent's word for 130 s after a break, which is the time that labels need. Opinions need less. One now stands if it was asked for at least
10 s after the agent's return, and the agent has reported the expert since. After 43 s any opinion stands, at deputies too, since the agent has by then reported
or given up every expert. The schedules no longer excuse rare questions.

They still count under issue 86 an offer whose phone is blocked and cannot have heard of the box that joins it to the asker. That excuse ends no stable period
and hides no other offer.

**Cost.** None was seen. In 210 simulated stories of an erase, wipe or departure around a cut or pause, no opinion outlived its time. Until the agent's first report,
within 30 s of the cut's end, an opinion is still kept for only 8 s. At a deputy that lasts 43 s.

**What failed.** Excusing such replies in the checker itself, after any event, hid the issue.

**Test.** `tests/sim/test_rare_questions.py`. `tests/check/test_excuses.py::test_a_supposed_cut_excuses_only_the_unpooled_offer_that_it_hides` bounds the excuse under 86.
