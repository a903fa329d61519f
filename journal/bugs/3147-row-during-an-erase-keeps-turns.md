# 3147. One new row during an erase keeps the turns into the erased road

**Status:** fixed

**Found by:** an independent tester, with `store/row_during_an_erase_keeps_the_turns`

**How it showed.** Routes still used the time of the turn into an erased road.

**Cause.** An erase by place counted on the road being emptied, which blanks its turns. A new row kept it from that.

**Fix.** Every erase blanks the turns of the legs that it meets.

**Cost.** An erase by place also rewrites the rows that turn into it, and leaves 8 bytes for each.

**Test.** `tests/store/test_exact_erases.py::test_a_row_that_comes_during_an_erase_does_not_keep_the_turns`
