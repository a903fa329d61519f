# 76. `lab check` passed false replies

**Status:** fixed

**Found by:** the independent test of files and the field

**How it showed.** It exited with 0 for answers under a version first published 5 to 19 s later, for answers
with no time, and for a looping path in a reply with no id. It also passed an unlisted reason, an age that was
no number, and a false count, variance or entropy.

**Cause.** A version that was not found before the reply was looked for at any later time. No field's presence
was checked, and a reply with no id was left out of the check for loops.

**Fix.** A later record is accepted only from a machine that was lost with its records. A reply needs an id
and a listed reason, and an answer a finite age and times in order. Count, variance and entropy are compared
where both files have them.

**Cost.** Another program's run must use the documented reasons.

**What failed.** Nothing.

**Test.** `tests/check/test_false_verdicts.py`.
