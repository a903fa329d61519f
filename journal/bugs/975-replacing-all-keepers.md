# 975. Replacing all of a zone's keepers labelled it for three days

**Status:** fixed

**Found by:** an earlier audit of deposits, which recorded it as a limit

**How it showed.** It needed `ca lost`, though the former keepers had handed their records over.

**Cause.** Only present keepers' disks counted.

**Fix.** Former keepers count for the lists by which they kept the zone. See [Blank tables](../blank-tables.md). A zone that has
really lost half of its disks is still labelled, as it must be: a receipt may have been on those alone.

**Cost.** None known.

**What failed.** Trusting one former keeper whose spell outlasted the change. Spells end easily just then.

**Test.** `tests/deposits/test_handover.py::test_a_list_that_doubles_twice_over_slow_links_loses_nothing`.
