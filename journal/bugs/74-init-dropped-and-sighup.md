# 74. `init` was acknowledged and dropped, and SIGHUP killed a starting node

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** A box whose `advertise` did not resolve yet took `init` with exit 0, and labelled
afterwards. A node started with `--config=FILE` died of an early SIGHUP.

**Cause.** `init` checked the config's `kind`, and not whether the box was a hub yet. SIGHUP was ignored for
only one spelling of the command.

**Fix.** A box that is no hub refuses `init`, and says why. Every form of `hivewise node` ignores SIGHUP until
it can act on it.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_box_that_is_no_hub_takes_no_init_and_ends_no_wait`,
`test_a_hang_up_during_the_start_kills_nothing_and_is_acted_on`. Its scripts pass on an installed build.
