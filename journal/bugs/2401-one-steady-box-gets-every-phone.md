# 2401. After a brief freeze, the one box that stayed steady got every phone

**Status:** fixed

**Found by:** `python -m bench.triggers freeze-all-2 --small`, with the boxes half busy

**How it showed.** The city was back within seconds of the freeze. Some 20 s later it fell to half of its good answers, with three of its four boxes nearly idle.

**Cause.** The freeze and the calls after it left three boxes *young*, which means that they label for 130 s. The fourth stayed steady.
A phone with a young entry asks for advice, and any steady box came before any young one, however full it was. Nor would a steady box hand a phone to a young one.
So its 35 phones became all 120 within 16 s, and it had no processor time left. Its [volunteers](../copies.md) took the surplus in the end.

Changes elsewhere only decided which boxes turned young. In one run that passed, the same crowd formed, and broke up once it had made the fourth box young too.

**Fix.** An adviser adds up its own load and its neighbours', each times its capacity. If that would load the steady ones among them past 65%, youth does not count in its advice.

| Good answers in each 5 s, from 20 s on, % | Before | With the fix |
| --- | --- | --- |
| The run that failed, at `11c26540`, with the rule carried back | 99, 100, 98, 94, 50, 53, 90, 99, 99 | 99, and then 100 |
| The run that passed | 98, 100, 97, 58, 84, 99, 100, 100, 100 | 98, and then 100 |

**Cost.** In a busy network, phones stay at young boxes though a few of them would fit in at a steady one. Those few get labels that they could have been spared. How many was not measured.

**What it leaves.** A flapping box is still shunned at any load, since it loses questions. A phone that already has a steady home still prefers it to a young one that it is advised to use.

**Test.** `tests/sim/test_homes.py` has three young boxes of four. Without the fix every phone goes to the fourth, and 63% of questions are answered. With few questions they still all go there.
