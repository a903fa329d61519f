# 52. Credentials that were copied in during a start were never loaded

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A new `revoked.pem` came while a box was opening its store. The revoked phone stayed in,
even after SIGHUP.

**Cause.** The files were stamped after the store had opened, long after they were read. A SIGHUP in that time
was dropped. A reload also took the stamp before it had succeeded, so a failed one was never repeated.

**Fix.** `Credentials.load` takes the stamp before it reads, and a node adopts it only once the files are in
force. An early SIGHUP is acted on when the node is up. A failed reload shows in `status`, and is tried at
each upkeep. A certificate that is out of date replaces no valid one, and an unusable certificate holds up no
revocation.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_file_that_comes_during_the_start_is_loaded` and the two after
it. Its
script passed on an installed build. It waits for a `-shm` file, which the store no longer makes. A copy that
waits until the node has the store open passes, and fails on 0.5.0.
The project's own is `tests/client/test_processes.py::test_a_revocation_that_is_copied_in_while_a_box_opens_its_store_is_obeyed`,
which also fails on 0.5.0.

A second reader made the test on real processes wait until the box is up before it asks for its status.
