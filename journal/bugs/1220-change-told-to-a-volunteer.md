# 1220. A change that only a volunteer heard never reaches the boxes

**Status:** fixed

**Found by:** the random schedules, with 21440 and `23108 --sleep --routes`. It was first filed under [bug 1118](1118-replaced-answers-amid-faults.md).

**How it showed.** Every box was stopped or paused, and a willing phone stepped up. Another phone told it of a change, and was cut off before the boxes were back. They served the replaced answer for the rest of the run, and after 130 s with no label.

**Cause.** A volunteer holds only confidences, and boxes rightly ignore its records, which would replace whole deposits. It then steps down and deletes them. So a hub had learned of the change, and told nobody.

**Fix.** The volunteer keeps the changes that it was given, and passes them to a box as `Hearsay` until a whole table has heeded them. A keeper strikes from the deposit just the answers whose confidence or count is no longer offered. It does so only with the phone's seal, which a relay knows only if that phone has called it.

**Cost.** One more message, and up to 2 MB of a volunteer's memory. A relay that a phone has called can strike that phone's answers until it next deposits. The changes are lost if that volunteer stops before a box is back. The phone then has no receipt, as before.

**What failed.** At first a struck answer left nothing behind, so 841079 with `--most-boxes 10 --sleep` vouched for `unknown` where the phone had a better offer. The new confidences now stay, for labels.
Passing on the live record, or one that is cut down, would take less code. But either withholds the zone's unchanged answers, which have a receipt.

**Test.** `tests/deposits/test_hearsay.py`
