# 1264. Three old trips outweighed all later ones of a split road

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Three rides from one jammed morning beat 1,180 later trips under the road's former id: 158 s for 40. A road that was split and joined again went back to its old time.

**Cause.** Carried trips were ignored once a road had three of its own, whatever their dates.

**Fix.** They count again when three are later than the road's own third last.

**Cost.** The answer is then weak, as any with carried trips is.

**Test.** `tests/model/test_told.py::test_but_not_if_it_goes_on_after_that_has_ended`
