# 823. An exit to an erased road could stay in the store

**Status:** fixed

**Found by:** the seeded test of editions

**How it showed.** After a survey and an erase, a store differed from a fresh one.

**Cause.** A road has a row for each survey that it was named under, and only exits to the rows with trips were blanked.

**Fix.** Exits to all of its rows are blanked, once none has a trip.

**Cost.** None.

**Test.** `tests/store/test_joined_roads.py::test_no_exit_shows_an_erased_road_that_was_named_under_two_surveys`
