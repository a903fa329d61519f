# 714. Unread tags put rides on the next street

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** Eight forms of tag were wrongly shut, so a back street got the rides' times. Six were wrongly open.

**Cause.** The reader knew few values of access, and no tag for one side or one direction.

**Fix.** The most specific tag decides for each direction. `highway=road`, bridleways, `motorroad` and ferries for walkers are read.

**Cost.** The same extract builds a slightly different map. Leipzig's cars have 5,037 km for 5,025, and its bikes 9,463 for 9,506.

**Test.** `tests/maps/test_osm.py::test_tags_say_who_may_go_each_way`
