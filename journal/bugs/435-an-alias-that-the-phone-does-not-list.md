# 435. A phone with another map answers under an alias that it does not list

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** The boxes had a new origin, and a phone the old map. Its answers carried aliases that were not in its
`/v1/shared` (P5), and its own app got them under such an alias too. The figures were right. 0.5.0 does the same.

**Cause.** A hub names a phone by the road's zone on the hub's map. The phone lists its aliases by the zones of its own.

**Fix.** A phone fetches its boxes' map and goes by its zones, whatever map its apps use.

**Cost.** None.

**What failed.** Nothing was tried. The phone does not know the hubs' zones, and keepers do not know the phone's, so
either would have to be sent for each road. A reply that mixed aliases of the two kinds of zone would let a reader join
a rider's aliases across borders.

**Test.** `tests/editions/test_app_ids.py::test_a_phone_with_another_origin_answers_under_an_alias_that_it_lists`.
