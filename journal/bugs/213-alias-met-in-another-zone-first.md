# 213. The checker sometimes missed an alias that linked two zones

**Status:** fixed

**Found by:** a test of the checker that failed now and then

**How it showed.** An alias that was shown in two zones drew no finding.

**Cause.** Aliases were resolved in no fixed order. One that was first met in the zone for which it was not made
stayed unresolved there, and so counted as another device's.

**Fix.** All of a batch's aliases are looked for before any is replaced.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/check/test_traces.py::test_an_alias_is_resolved_wherever_it_is_met_first`.
A second reader saw a test fail with the two passes made one, in 6 of 6 runs. No older test changed.
