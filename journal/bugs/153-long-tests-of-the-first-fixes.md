# 153. Two fixes broke the lab

**Status:** fixed

**Found by:** the project's own long tests

**How it showed.** A refusal by the client's own timer no longer had the id under which nodes recorded the
query. And the lab could not start a rival that has no hubs.

**Cause.** The fix of bug 10 had the node draw every id, though routing now salts each one anyway. The fix of
bug 74 refuses `init` on a box that is no hub.

**Fix.** The node keeps the client's id unless a question with that id is under way. The lab calls `init` only
on a hub.

**Cost.** None measured.

**What failed.** Nothing.

**Test.**
`tests/cluster/test_up.py::test_a_hub_that_wakes_from_a_pause_strands_nobody_and_forwards_nothing_stale`, and
`tests/rivals/test_compare.py`.
