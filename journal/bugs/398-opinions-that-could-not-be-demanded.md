# 398. The checker demanded opinions that a hub could not have

**Status:** fixed

**Found by:** the random schedules

**How it showed.** Schedules 910635 and 910825 failed with `unpooled_offer`.

**Cause.** In 910635 a hub was back from a cut, so it could keep an opinion for only 8 s. Its questions came 15 to 29 s apart, and no reply need wait
for an opinion. The checker took the first fetch to serve all later replies. In 910825 the expert could reach only a box that it had
never heard of. That is [known issue 86](86-box-never-heard-of.md), which the schedules applied only to labels and poor answers.

**Fix.** For 145 s after an event, a reply counts only if it is the first or within 7 s of the one before. An offer that issue 86 hides is
counted under that issue. The run that showed [bug 390](390-a-wiped-box-keeps-its-place-in-the-consensus.md) still fails, with the same 23 replies.

**Cost.** In those 145 s, an offer that is left out of rare questions is not found.

**What failed.** Nothing.

**Test.** `tests/check/test_new_offers.py::test_after_a_cut_an_opinion_lasts_only_a_few_seconds`.
