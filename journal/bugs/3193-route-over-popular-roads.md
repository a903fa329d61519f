# 3193. A route over roads with 1,500 depositors stalls its keeper

**Status:** fixed

**Found by:** an independent tester, with `stress/route_over_popular_roads_stalls_its_keeper`

**How it showed.** It took the keeper 0.6 to 0.9 s, and a phone had 59 of 60 legs refused.

**Cause.** A context's first question unpacked and sorted every deposit, and all of a packet's legs were served in one turn.

**Fix.** A keeper sifts a crowded row ahead of questions, a step at a time. A leg that must still rank over 32 offers takes its turn in slices ([decision](../keepers-turns.md)). The routes now take under 0.1 s.

**Cost.** About 5 µs for each answer of a crowded row, whether or not anybody asks. For some seconds after a restart, a route over such roads can still have legs refused as `timeout`.

**Test.** `test_no_turn_reads_all_the_riders_of_a_route` in `tests/deposits/test_growth.py`.
