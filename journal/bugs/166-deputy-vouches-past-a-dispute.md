# 166. A deputy vouched for an answer that was known to be disputed

**Status:** fixed

**Found by:** a story that failed on about one seed in six, and then a stricter one

**How it showed.** In a rush, a deputy gave the most confident expert's answer with no label, though three others
agreed against it. With the loans of their answers lost, it did so for half of the questions.

**Cause.** Beside a full hub, a deputy sought a context's opinions once, and then did without them. And when the
hub refused as `busy`, it answered from what it held, whatever it had heard before.

**Fix.** It does without opinions only once the hub has answered with no dispute. It remembers a dispute for 30 s,
or until the hub answers otherwise, and meanwhile gives no undisputed answer of its own for that context.

**Cost.** While a deputy lacks those answers and its hub is full, it refuses that context as `busy`.

**What failed.** The first half of the fix was not enough alone. A deputy that has never heard of the dispute still
answers from what it holds, as a full hub does.

**Test.** In `tests/sim/test_copies.py`, `test_a_volunteer_passes_on_that_an_answer_is_disputed` and
`test_a_volunteer_whose_copies_are_often_lost_never_vouches_past_a_dispute`. It was seen only in the
simulator.
