# 275. One phone whose map was in doubt stalled a box for 7 to 13 s

**Status:** fixed

**Found by:** the independent test of the map fixes, third pass

**How it showed.** A box had an even grid of 101,760 roads with a new origin and one more avenue. A phone with the old
map offered 1,000 roads. The box's replies took up to 12.9 s, and it grew by up to 198 MB. The fix of 260 caused most of
that.

**Cause.** Each offer was filed under every like road within a block of where the fit put it, about 350. The hub's own
map was indexed on its loop, anew for each other map. A loose fit compared each landmark with the whole map. And one
message could have it look for thousands of roads.

**Fix.** An offer is filed where it lies, where the fit puts it, and where the best overlays do (272): about 6 roads
there. A node indexes its map once, before it serves with it. A search for any like road stops at the first. A summary
goes to another map in parts of about 128 roads, and the hub places each without reading the others.

On installed builds and a busy machine, the slowest reply in that case took 0.18 s. With 10,000 roads on offer it took
0.28 s, or 0.03 s if the maps differed by one road. With only the first sentence of the fix, those were 0.56, 1.36 and
0.48 s.

**Cost.** On every device, indexing that map takes 0.3 s of each start or reload, and 13 MB. Laying a map in doubt still
takes about 50 ms of the hub's loop. In 60 random pairs of maps in doubt, each of 4,022 offers was still filed under its
true road.

**What failed.** Seeking overlays only if most landmarks had left their places missed the true road on one grid, whose
move undid the shift of its ids. A `cached_property` for the overlays kept nothing in the compiled build, which then
stalled for over 30 s. Smaller parts alone left 0.74 s, since each had the hub read all the earlier ones.

**Test.** `tests/routing/test_large_maps.py` counts the work. Also
`tests/sim/test_other_maps.py::test_an_offer_from_a_map_in_doubt_is_filed_under_a_few_roads_only` and
`tests/client/test_reload.py::test_a_map_is_indexed_before_the_node_serves_with_it`. `tests/test_compiled.py` keeps
`cached_property`, and any untried decorator, out of compiled modules.
