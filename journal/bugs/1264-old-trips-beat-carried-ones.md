# 1264. Three old trips outweighed all later ones of a split road

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Three rides from one jammed morning beat 1,180 later trips under the road's former id: 158 s for 40. A road that was split and joined again went back to its old time.

**Cause.** Carried trips were ignored once a road had three of its own, whatever their dates.

**Fix.** They count again once they have gone on alone for as many days as the road's own had, from 3 to 15.

**Cost.** The answer is then weak, as any with carried trips is.

**What failed.** At first any three later than the own third last sufficed. An independent test then had a busy sensor override daily rides, which knew how the two halves differ.

**Test.** `tests/model/test_told.py::test_but_not_if_it_goes_on_after_that_has_ended`
