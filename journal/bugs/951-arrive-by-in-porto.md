# 951. `arrive_by` is on time for only 79% of Porto's trips

**Status:** open

**Found by:** the project's own benchmark

**How it showed.** It is meant for 9 days in 10. On the same trips' timed legs it is on time for 92%.

**Cause.** [A taxi's meter runs while it stands](../matching.md#why-79-of-portos-whole-trips-are-on-time) at either end, and three quarters of each trip is guessed from the map.

**Fix.** None.

**Cost.** None.

**What failed.** In the model alone, 78% of those trips end within `high_s`. Taking guessed legs to err almost wholly together gave 81%. Widening each guess from 0.34 to 0.42 gave 86%, and raised the error. Neither reaches 90%, and wholly guessed routes in `rush-hour` cover 89% already.

**Test.** Expected to fail in `tests/known/test_model_limits.py`, if `HIVEWISE_PORTO` names the data's folder.
