# 07. Two harmless changes of map set every trip aside

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** New ids and then a survey of 3 m, in either order, or new ids and then new junction ids,
left 0 of 40 roads answering. A new origin 30 m away set the short roads aside.

**Cause.** Each map was searched for a road as first stored, so the changes added up to one that is not
followed. A landmark counted as moved only beyond the tolerance of a survey, which long roads stayed within.

**Fix.** A road's row gains each later description, and the search starts from the last. Its length may drift
by 10% in all. A landmark has moved from 2 m on, if one fit explains them all. A store of 0.5.0 is searched
again, with its own rows as landmarks, and a road that kept neither id nor junctions is found if it has one
exact copy and the next road bears out its direction. That needs 8 roads of different lengths. Where it fails,
loading the maps again in their order finds the roads.

**Cost.** Up to six more descriptions for each road with trips, of about 50 bytes each.

**What failed.** At first every earlier description was searched for as freely as the last. The property test
then put trips on the wrong road in 30 of 400 runs: on a grid, old coordinates and a reused id met a road of
about the same length. An earlier description now matches only in every way. One run in 150 still failed,
where junction ids had shifted while a carriageway was closed; such a road must now come back exact. Runs 150
to 499 then passed.

**Test.** `tests/store/test_map_changes.py`: `test_two_changes_that_each_keep_trips_keep_them`.
`tests/store/test_chains_of_maps.py`: `test_each_trip_stays_with_its_road_or_is_set_aside`,
`test_trips_that_an_earlier_release_misplaced_find_their_roads`.
