# 1683. With no birth times, a change of attributes stopped sharing

**Status:** fixed

**Found by:** a review of the manual's caveats, and of what the code relies on

**How it showed.** On ext4 with none, as on Android's f2fs, `chmod` stopped a phone's sharing and made the authority ask for recovery.

**Cause.** The change time stood in for the birth time.

**Fix.** [Reserved room](../restores.md#with-no-birth-times) stands in for it.

**Cost.** 64 KiB for each note, on those file systems alone.

**Test.** `tests/store/test_originals.py`, with each kind of mark.
