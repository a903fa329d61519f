# 3161. A route with a hole was timed as whole

**Status:** fixed

**Found by:** an independent tester, with `user/route_with_a_hole_is_timed_as_whole`

**How it showed.** A ride of 1,815 s left the map for 6 km. Its segments were given 879 s, with `off_map_m` 0 and 91% vouched for.

**Cause.** Nothing checked that a segment begins where the one before it ends.

**Fix.** The way between is guessed as 1.3 times the straight line, and counted as a line's stretch off the map is. The route is `degraded`, and the length is in `off_map_m`. That ride is now given 1,305 s, with 62% vouched for.

**Cost.** A program that gives `trip` roads that do not meet gets a longer time and a label. On a CSV map only midpoints are known, so the guess is the least that the hole can be.

**What failed.** A stand-in road for each hole doubled the work of a list of unrelated roads. So all holes count as one road at the end, as for a line.

**Test.** `test_a_hole_between_two_segments_is_guessed` in `tests/rides/test_planning.py`.
