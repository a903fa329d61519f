# 992. A run could pass though nodes broke their word

**Status:** fixed

**Found by:** the project's own review of 0.7.0

**How it showed.** `lab check` exited with 0 although acknowledged observations were never offered. It only warned of that, of late starts and of a central index. Random schedules excused more.

**Cause.** Only the five numbered promises decided the verdict.

**Fix.** Those three count under `quality`. The report names what no run records, and what a run's missing files or its slices leave unjudged.
Schedules [excuse only what is proved](../excuses.md).

**Cost.** Runs with a late start now fail, and so do more schedules.

**What failed.** Holding any hub to a change that it could once have been told. In 20052 a hub that kept no such zone later stood in on another side, where none had heard. Only a keeper is held to that.

**Test.** `tests/check/test_promises.py::test_a_run_fails_if_acknowledged_observations_are_never_offered`, `test_news.py` and `test_excuses.py`
