# 492. A break was dated from an idle phone's next question

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** Good answers were labelled `catching_up` 145 s after a short cut, on 4 or 5 of 12 phones. It came with the fix of 400.

**Cause.** The phone went idle while it awaited a home, and dated the break when it next looked.

**Fix.** The break is dated at most `PRESENT_S` after the wait's end. Now 0 of 12 label.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/routing/test_late_breaks.py`.
