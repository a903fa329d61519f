# 405. A backup's waiting erase took the later trips of a newer store

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Both folders were backed up while an erase waited for a full disk. They were restored with a newer
copy of the store, which then had 12 trips of 32. 0.5.0 did the same.

**Cause.** The backup's waiting erasures were kept, whatever the store had done since.

**Fix.** A store notes the serial of the controls under which it last took trips. It takes none while an erasure waits,
so the waiting erasures of older controls are dropped.

**Cost.** One more field in the store's state. A copy that 0.5.0 wrote lacks it, and is erased as before.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_backup_s_waiting_erase_takes_no_later_trips`.
