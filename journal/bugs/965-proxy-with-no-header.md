# 965. A proxy that adds no header passes for a local app

**Status:** limit

**Found by:** the project's own review of 0.7.0

**How it showed.** Through such a proxy on the node's own machine, another machine that has the `token` can send observations.

**Cause.** The node sees the same address and the same bytes as from a local app.

**Test.** None. A test would have to demand two verdicts on one request.
