# 168. A zone did not catch up after the list's number had fallen

**Status:** fixed

**Found by:** reading the fixes for a change of authority

**How it showed.** In the simulator, a restarted keeper's zones stayed unsure.

**Cause.** A zone waited for every hub to have the list under which it began. That list's authority had been
dropped, and its successor's number was lower.

**Fix.** A zone waits for no number above the hub's present list.

**Cost.** None.

**What failed.** Nothing.

**Test.**
`tests/sim/test_new_runs.py::test_a_keeper_catches_up_though_it_began_under_a_list_that_has_been_dropped`.
