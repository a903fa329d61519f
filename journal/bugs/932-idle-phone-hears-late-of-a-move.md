# 932. An idle phone takes 70 s to hear that a box has moved

**Status:** fixed

**Found by:** [the second reading of the fault stories](../retold-stories.md)

**How it showed.** A box moves, and 43 s later an idle phone is blocked from all the others. Its better answer was missed with no label.

**Cause.** It checks in once a minute. Its entry nudged it for a new box, on a list of up to 100, and never for a new address.

**Fix.** On a list of any length, an entry nudges each phone whose roster has gained an address, until it checks in. The story now waits 10 s.
Rosters are compared by 32 bits. The digest of 16 bits was 0.6.0's.

**Cost.** A new or moved box wakes the radio of each linked phone that has it on its roster. A NAT that has forgotten the entry lets no nudge in, which is [bug 86](86-box-never-heard-of.md).

**What failed.** Nothing.

**Test.** `tests/deposits/test_delivery.py::test_an_idle_phone_is_called_to_hear_of_a_box_that_has_moved`
