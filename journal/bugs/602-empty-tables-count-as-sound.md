# 602. A wiped or restored box took its empty tables for sound

**Status:** fixed

**Found by:** the independent test of keepers, and the independent test of the operator's tools

**How it showed.** One box missed an erase, one was wiped and the third was down. The erased answer returned, in a zone that an
edition had added, or anywhere if the wiped box had its first day's credentials.

**Cause.** Soundness was inferred for any zone that was new to the process, and for any disk that believed itself new.

**Fix.** A table that was never whole is only blank. An edition's zone starts sound only on a disk that was whole while no hub had
that edition. Boxes remember each other's first disks, and tell one that is installed again. See [Blank
tables](../blank-tables.md).

**Cost.** Each box saves a number for each box that it has merged.

**What failed.** A case with no witness remains: bug 801.

**Test.** `tests/deposits/test_standing.py`, `tests/deposits/test_operators_steps.py`.
