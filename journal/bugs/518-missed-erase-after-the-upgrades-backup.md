# 518. After a backup of 0.5.0 is restored, a newer store cannot read an erase that it missed

**Status:** limit

**Found by:** the independent test of the operator's tools

**How it showed.** The backup from before the upgrade was restored, and a road was erased. A store from after the
upgrade was put back, and offered that road after `control --share`. 0.5.0 does no missed erase again.

**Cause.** The controls of 0.5.0 have no key for sealing erasures, so each conversion draws another.

**Fix.** None. Nothing is shared until the rider says so, and the warning asks for erasures to be repeated first.

**Cost.** None.

**What failed.** A first key that is derived from the backup was considered, and not built. The folder's secret stays on
the device, and its serial is a time that can be guessed. So whoever had the device could read every sealed filter.

**Why it is a limit.** The two stores have nothing in common but the backup, and a key that follows from the backup hides nothing
on a device that was restored from it.

**Test.** `tests/store/test_restores.py::test_an_erase_after_restoring_an_earlier_releases_backup_reaches_a_newer_store`
is expected to fail.
