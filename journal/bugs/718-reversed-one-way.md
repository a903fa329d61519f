# 718. Reversing a one-way street closed it for cyclists and walkers

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** Its id was retired with no successor, and its trips were set aside.

**Cause.** Ways were compared with their signs, and a road for cars had no kind in common with one for bikes.

**Fix.** Ways are compared unsigned, and two roads that share a pair of nodes may differ in kind.

**Cost.** None.

**Test.** `tests/maps/test_overlaying.py::test_a_street_keeps_its_ids_when_cars_lose_it_and_the_review_says_so`
