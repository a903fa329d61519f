# 546. The erase that a refusal advised took both roads, if they meet

**Status:** fixed

**Found by:** the independent test of the last fixes to the store and to routes

**How it showed.** Road 5 closed, and the next road got its id. `erase --segment 5` was refused (515). With a circle round road 5, as
the refusal advised, it took the other road's 12 trips too. 0.5.0 takes both in either case.

**Cause.** Any area was taken to settle which road was meant. But a circle round a road reaches its neighbour's end.

**Fix.** Where a change of map may have given an id to two roads, the erase takes those whose middles its area holds.
If it holds none of them, it is refused.

**Cost.** After such a change, an erase by id whose area only reaches that road's end may be refused, though the id has one road.
0.5.0 carried it out. If the store is away then, that road is spared. So are the set-aside trips of a road that was rebuilt with
new junction ids at both ends, unless the area holds its former middle.

**What that left.** A fork that shares a junction with the closed road, and lies close beside it, is taken for that road rebuilt. Both lose their trips, as in 0.5.0.

**What failed.** Sparing the neighbour only while the other road had trips. The next test repeated the erase, or killed the node just after it, and lost them.
The second rule took a parallel street for the closed road rebuilt, and judged a road's trips under its old and new ids apart. A further test found both.
The third told a rebuilt road by whether any trips had moved to its id, which an erase or a rollback changes. It is now told by its junctions.

**The rest.** The guess at which road was rebuilt is gone. Only a road between the same two junctions counts as the same, and the
reply names a set-aside road that was spared but shares one. In a register no id names two roads. See [erases](../erases.md).

**Test.** `tests/store/test_map_changes.py::test_such_an_erase_spares_a_fork_of_the_closed_road`, and the tests before it.
