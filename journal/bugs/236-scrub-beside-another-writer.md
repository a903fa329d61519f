# 236. The scrub damaged the store if another program committed meanwhile

**Status:** fixed

**Found by:** the independent test of the last store and model fixes

**How it showed.** A tool that made and dropped an index, or ran `VACUUM`, beside a node that was erasing left the
store damaged in 7 of 7 runs. 0.5.0 passed.

**Cause.** The scrub read and blanked the file with no lock, so it could blank what had come into use since it
looked.

**Fix.** It holds the exclusive lock from its first read to its sync.

**Cost.** Readers wait for a scrub, and an erase waits for them.

**What failed.** Nothing.

**Test.** `tests/store/test_scrub.py::test_no_other_program_commits_while_the_file_is_blanked`.
A second reader saw a test fail with the lock taken out. The older fixture changed only to pass an open file.
