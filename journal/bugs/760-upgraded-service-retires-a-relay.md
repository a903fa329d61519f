# 760. The upgraded service retires the key of a relay that it once enrolled

**Status:** fixed

**Found by:** the independent test of the changes to phones and enrolment

**How it showed.** Started on 0.7.0's `delegation`, it had the relay's deposits dropped. The fix of 683 brought this in, and
no release had it.

**Cause.** A phone's key was retired if a hub had its name, unless the file named that key as a hub's. The old file names
none.

**Fix.** That rule applies only if the file has that hub's warrant, and names the hubs' keys. A new authority's first file
had the same gap.

**Cost.** None.

**Test.** `tests/enrolment/test_roles.py::test_a_relays_key_is_not_retired_while_the_delegation_does_not_name_it`
