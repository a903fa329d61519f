# 3300. A large record is filed in one turn

**Status:** open

**Found by:** measuring the fix of [bug 3149](3149-large-deposit-freezes-keepers.md)

**How it showed.** The first deposit of 23,000 answers takes 42 ms to pack, 16 ms to file and 81 ms to date, all in one turn. A change of one of them takes about 60 ms, and a change of as many live offers 27 ms. The cost is linear.

**Cause.** A record is one message and one row, so it is packed, filed and saved whole.

**What was tried.** Filing only the answers that differ, and dating none twice, took a change from 6.8 s to that. It does nothing for the first deposit, nor for packing.
To slice those, a table would have to serve a record that is half filed, or records would have to be sent in pages. Neither was built.

**Test.** Expected to fail: `test_no_turn_files_all_of_a_large_record` in `tests/known/test_keepers_limits.py`.
