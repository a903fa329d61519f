# 359. The upgrade's steps did not say to leave the authority alone

**Status:** fixed

**Found by:** the independent test of the operator's tools, third pass

**How it showed.** The authority was upgraded and then replaced while a box still ran 0.5.0. That box refused to reload the
new `revoked.pem`, and did not start again.

**Cause.** Since the fix of bug 220, the file of an authority that is being replaced carries its successor's revocations, in
blocks that 0.5.0 takes for damage.

**Fix.** The changelog's steps say to begin no replacement until every node has moved. No code changed: leaving the blocks out
for old nodes would bring that bug back, and 0.5.0 refuses the file and admits nobody wrongly.

**Cost.** An operator who must replace the authority at once has to upgrade every node first.

**What failed.** Nothing.

**Test.** None, since only the steps changed.
