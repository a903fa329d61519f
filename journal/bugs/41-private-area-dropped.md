# 41. `private --add` dropped an area

**Status:** fixed

**Found by:** the independent test of the store, and of the clients

**How it showed.** Given twice, or by two commands that overlapped, it kept one area and exited 0.

**Cause.** The command read the list and sent it back whole, and the parser kept only the last `--add`.

**Fix.** `PATCH /v1/private-areas` adds and removes areas in one step, and the command uses it. A repeated
option is refused.

**Cost.** A new call.

**What failed.** Nothing.

**Test.**
`tests/client/test_rider_controls.py::test_adding_an_area_keeps_one_that_another_caller_adds_meanwhile`. Its
scripts pass on an installed build.
