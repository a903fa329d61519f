# 56. `ca recover` retired a running box that had got a new key

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A box was given a new key with `--keep-seat` after the backup. Recovery took it off the
list.

**Cause.** Recovery retired every hub whose known keys were revoked, though the newer list still seated it.

**Fix.** A copy notes the devices that it revokes itself. Recovery retires those and banned names, and
otherwise goes by the newer list.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/secure/test_restores.py::test_a_box_with_a_new_key_keeps_its_seat_until_that_key_is_revoked`.
Its script passes on an installed build.
