# 614. A box takes its own disk for a copy

**Status:** fixed

**Found by:** the independent test of field faults

**How it showed.** Every deposit was deleted at a clean reboot on an overlay root, and after a kill during a write on a
file system with no birth times.

**Cause.** A file's note holds its folder's inode, which an overlay gives out anew at each mount. With no birth times it
holds the file's change time, which a write moves before the note is renewed.

**Fix.** A folder that has a birth time is known by that alone. With none, the note's modification time is set to the
time that it holds, and a file whose last change was a write passes while that is so. A copy that keeps times fails the
first test, and one that does not fails the second. Asking only whether the last change was a write would have let a
plain `cp` through.

**What is left.** With no birth times, a kill between a compaction's rename and its note can still look like a restore.
The box then fetches its deposits again, or labels.

**Test.** Two tests in `tests/store/test_originals.py`.
