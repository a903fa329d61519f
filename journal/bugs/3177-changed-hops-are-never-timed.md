# 3177. After a new timetable or edition, changed hops are never timed

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/moved_stop_is_never_timed_again` and `transit/feed_ignores_the_networks_edition`

**How it showed.** A stop moved by 30 m, or a line grew. Those hops were never timed, with no warning, and `arrivals` left out a closure of one.

**Cause.** A hop was looked up by the hash of its stops, but `--after` gives a changed one another id. Both commands also read only the config's map.

**Fix.** A hop is found by its junctions. Both commands take the node's edition if it descends from the config's map, and `feed` looks for a new one at each poll. It warns of hops that the map lacks.

**Cost.** One call for the box's status at each poll. On a map of roads, each vehicle's present leg is lost when the edition changes.

**What failed.** Nothing.

**Test.** `test_hops_are_timed_on_the_edition_of_a_new_timetable` in `tests/transit/test_commands.py`.
