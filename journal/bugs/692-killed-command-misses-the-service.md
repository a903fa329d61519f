# 692. A killed `ca` command, run again, never reaches the service

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** The second `ca retire` succeeded, and left `delegation` as it was. A killed `ca create` or `ca delegate`
could not be run again.

**Cause.** The file was written only by a run that changed the ledger.

**Fix.** Every command that may change the ledger writes it, for a successor too. An order that cannot reach the service
exits with 1. `create` and `delegate` finish or redo what was cut short.

**Cost.** None.

**Test.** `tests/enrolment/test_revoking.py::test_a_killed_command_can_be_run_again`
