# 3145. A kill during an erase of everything leaves its hashes for good

**Status:** fixed

**Found by:** an independent tester, with `store/kill_in_erase_of_everything_keeps_hashes`

**How it showed.** Nine days later every file of hashes was whole, and a log could not be imported anew.

**Cause.** The store went before those files, and a start with no store takes the erase for done.

**Fix.** The store goes last. Each step before that can be done twice.

**Cost.** None. A folder that 0.9.0 left in that state needs one more erase of everything.

**Test.** `tests/store/test_exact_erases.py::test_an_erase_of_everything_is_whole_wherever_it_is_killed`
