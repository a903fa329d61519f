# 5. The erase command dropped or misread a filter

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** `--area A --area B` erased only B.

**Cause.** The parser keeps the last of an option that is given twice. `--segment` also read `1_5` as 15.

**Fix.** `erase`, `private` and `control` refuse a repeated option, other than `--id`, `--segment` and those
that name the node. Segments go through the files' reader of numbers.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_rider_controls.py::test_a_command_that_could_be_misread_does_nothing`. Its
scripts pass on an installed build.
