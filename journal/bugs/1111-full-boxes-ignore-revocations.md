# 1111. Boxes whose disks were all full ignored a revocation

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** 45 s after `ca revoke`, the phone was still admitted and its deposits vouched for. A hung disk did the same.

**Cause.** A node wrote the service's news to its credentials' folder, and only then read it from there.

**Fix.** If that write fails, or hangs for 3 s, the node goes by the checked news from memory. That covers its own new certificate too. It goes on fetching them until the disk takes them.

**Cost.** Meanwhile a box calls the service only every 30 s, and fetches the whole list each time. A restart before the disk is mended forgets the news until the next call.

**Test.** `tests/enrolment/test_running.py::test_a_box_whose_disk_takes_nothing_obeys_revocations`
