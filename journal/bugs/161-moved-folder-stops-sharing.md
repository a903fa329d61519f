# 161. A folder that had once been moved stopped sharing after an erase had waited

**Status:** fixed

**Found by:** the independent test of the later fixes to the store and to reading files

**How it showed.** After a move, an erase on a full disk and a restart, sharing was off, with a warning.

**Cause.** The fix of bug 132 notes a gap at a move and leaves the serial as it is, so the store that was in
use since looked older than the gap.

**Fix.** A store that knows of the gap is not older than it.

**Cost.** None.

**What failed.** Nothing.

**Test.**
`tests/store/test_restores.py::test_a_folder_that_was_once_moved_shares_on_after_an_erase_has_waited`.
Its script passes on an installed build.
