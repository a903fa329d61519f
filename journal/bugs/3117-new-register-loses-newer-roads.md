# 3117. After a new register, nodes refused the roads that were added since they enrolled

**Status:** fixed

**Found by:** an independent tester, with `operator/new_register_loses_roads_added_since_enrolment`

**How it showed.** Every id was kept, yet questions, observations and notices about road 100 got "not among the 16 on this node's map". Rides were matched to the first map too.

**Cause.** An id that the apps' map lacked passed only while that map was an ancestor of the network's.

**Fix.** It also passes if the two maps number their roads alike: over half of a built map's or an edition's, or all of a CSV's. Rides are matched to the network's map if no road has another id there.

**Cost.** A road that the apps' map lacks, and that the new register renumbers, has only its new id. The authority checks a new register's ids against the last edition, but not those of later editions against the old register.
If any road is renumbered, rides are matched to the node's own map until it is given a newer one.

**What failed.** Passing them for any CSV with no renumbered road also took the ids of a split that the CSV predates, which an existing test refuses.
Making the old register's last edition the apps' map was worked out and not built. It helps no node that has left that register already, and no road that is added later.

**Test.** `tests/editions/test_new_registers.py`.
