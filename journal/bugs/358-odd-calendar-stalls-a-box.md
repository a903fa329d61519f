# 358. A box whose calendar differed stalled on each large publication

**Status:** fixed

**Found by:** the independent test of the operator's tools, third pass

**How it showed.** A box with 30,000 contexts lacked a past holiday. Replies took up to 0.76 s during an import, and 2.3 s at
`control --share`. With the holiday, and in 0.5.0, none took over 0.3 s.

**Cause.** The fix of bug 112 judged every published context at once, on the event loop. Only a change of settings went in turns.

**Fix.** Both go in turns of 100. A context that is asked for before its turn is judged then.

**Cost.** Until its turn, a context that will be withheld may be on offer. It is never answered.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_large_publication_is_gone_over_in_turns`.
