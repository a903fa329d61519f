# 3403. A busy TypeScript client never leaves a suspended or revoked box

**Status:** fixed

**Found by:** an independent tester, in `clients/typescript_stays_on_a_suspended_box`

**How it showed.** 97 of 97 questions were refused while three other boxes were well.

**Cause.** The client stayed with a box unless its reply was on a list of troubles, and any reply spared it the next ping. The list lacked `unavailable`, `not_admitted` and `expert_lost`.

**Fix.** The rule is turned round. The client stays only while replies show that the box works: answers, refusals that any box would give, and statuses that blame the request. It leaves at anything else, a reason that it does not know included.

**Cost.** After `expert_lost` the next call pings first and goes to another box, though that may say the same.

**Test.** `test_it_leaves_a_ready_box_that_refuses_through_its_own_trouble` in `tests/installs/test_typescript.py`, which tries every reason.
