# 275. One phone whose map was in doubt stalled a box for 7 to 13 s

**Status:** partly fixed

**Found by:** the independent test of the map fixes, third pass

**How it showed.** A box had an even grid of 101,760 roads with a new origin and one more avenue. A phone with the old
map offered 1,000 roads. The box's replies took up to 12.9 s, and it grew by up to 198 MB. The fix of 260 caused most of that.

**Cause.** Each offer was filed under every like road within a block of where the fit put it, about 350. Each search
for roads near a place read a strip across the whole map.

**Fix.** An offer is filed where it lies, where the fit puts it, and where the best overlays do (272): about 6 roads
there. A search reads only the part of the strip that is near.

**Cost.** In 60 random pairs of maps in doubt, each of 4,022 offers was still filed under its true road.

**What failed.** Seeking overlays only if most landmarks had left their places missed the true road on one grid, whose
move undid the shift of its ids. A `cached_property` for the overlays kept nothing in the compiled build, which then
sought them for each road and stalled for over 30 s. Only the installed build showed that.

**What is left.** The indexes and overlays are still made on the hub's loop, once for each other map. On that grid the
slowest reply now takes 1.0 s, and the box grows by 34 MB.

**Test.** `tests/sim/test_other_maps.py::test_an_offer_from_a_map_in_doubt_is_filed_under_a_few_roads_only`.
