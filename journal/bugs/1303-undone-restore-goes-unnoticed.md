# 1303. A restore that was undone left erased answers in service

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A phone ran on a restored backup, and learned other roads. Its first folder was then moved back. An erase of everything was confirmed, but those roads were still served.

**Cause.** The credentials note the name of the last data folder, and a backup has its original's name.

**Fix.** A folder that is found to be a copy takes a new name.

**Cost.** One more small file in the data folder.

**What failed.** A new name at every start is simpler. But where writes to the credentials do not outlast a reboot, every start would then count as a restore. It was not built.

**Test.** `tests/store/test_folders.py` starts copies, originals and empty folders in any order.
