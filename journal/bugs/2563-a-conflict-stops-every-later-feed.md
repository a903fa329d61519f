# 2563. Files that were fed again with another weather held up all later ones

**Status:** fixed

**Found by:** [an audit on real processes](../audit-of-stage-3.md)

**How it showed.** `feed` was given the same files again, with `--weather rain`. It failed, and left their rows in its file of unsent observations, where each later call would meet them first.

**Cause.** The rows had the same ids and other contents, so the box refused the batch as a conflict. Only bad rows were taken out of a batch.

**Fix.** Rows in conflict are counted as refused too, with a warning, and the rest are sent.

**Test.** `tests/transit/test_commands.py::test_files_given_again_with_another_weather_hold_up_no_later_ones`
