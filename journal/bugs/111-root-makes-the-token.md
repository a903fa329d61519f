# 111. A command run as root made the token, and the node could not start

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** The token was deleted to change it, and root ran `hivewise status` before the restart.

**Cause.** A client made a missing token, with itself as the owner.

**Fix.** A client only reads it.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_anywhere.py::test_a_client_follows_its_node_to_a_new_port_and_token`. On an
installed build, `root_command_makes_the_token` passes.
