# 398. After a cut, rare questions can go on leaving a new offer out of the consensus

**Status:** partly fixed

**Found by:** the random schedules

**How it showed.** Schedules 910635 and 910825 failed with `unpooled_offer`. In the simulator, five questions 10 s apart after a cut never
pool a slow expert's new offer, and have no label. With no cut they pool it.

**Cause.** In 910635 a hub was back from a cut, so it could keep an opinion for only 8 s. Its questions came 15 to 29 s apart, and no reply need wait
for an opinion. So each opinion was let go before the next question. In 910825 the expert could reach only a box that it had
never heard of. That is [known issue 86](86-box-never-heard-of.md), which the schedules applied only to labels and poor answers.

**Fix.** None in the router, and `lab check` reports both runs. The schedules now count an offer that issue 86 hides under that issue.
They count replies that are 7 s or more apart under this one, for 145 s after a cut or a hub's event.

**Cost.** In those 145 s, no schedule fails for an offer that is left out of rare questions, even at a hub that the event did not touch.

**What failed.** Excusing such replies in the checker itself, after any event, hid the issue.

**Test.** `tests/known/test_rare_questions.py`, expected to fail.
`tests/check/test_excuses.py::test_only_a_cut_or_a_hub_s_event_excuses_rare_questions` and the test before it bound the excuses.
