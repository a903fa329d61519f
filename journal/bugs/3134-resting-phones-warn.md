# 3134. Resting phones warn that no hub answers, while two other boxes are dead

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `load/idle_phone_warns_that_no_hub_answers`

**How it showed.** Eight phones of eight warned, and all then had an answer at once.

**Cause.** Pings to dead boxes counted as unanswered calls, and the silence grew while the phone rested.

**Fix.** A phone warns only if it has looked for a hub, and had no view since. For the choice of TCP, a silence is measured to the last call.

**Test.** `test_calls_to_dead_boxes_are_no_silence_while_its_own_answers` in `tests/fleet/test_tcp.py`.
