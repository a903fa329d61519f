# 726. A box that is cut off goes on vouching once its name has a new key

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** Of two boxes, one seemed dead but was only cut off. It was replaced with `--keep-seat`. An erase got its receipt
from the other two, while the old box vouched for the erased answer.

**Cause.** Quorums count seats, and two machines then hold one. A name that was revoked with no such flag got its seat back too.

**Fix.** A new key gets a new seat, in the same sector. The old seat takes another name, and counts as missing like any retired box's. Since 0.9.0 there is no `--keep-seat`,
and a network with no phone keeps the old seat too. The one word left that a box is off is [`--switched-off`](1600-switched-off-but-only-cut-off.md).

**Cost.** A network of two then gives no receipts until `ca retire --switched-off`, which the authority's warning spells out.

**What failed.** Nothing was built for the flag itself. Two more designs were weighed. If the new key counts toward two thirds only once the old box has
heard of its revocation, a dead box ends receipts for good, as with no flag. If it counts after some wait, the cut need only last longer.

**Test.** `tests/enrolment/test_roles.py::test_a_revoked_box_counts_as_missing_though_its_name_has_a_new_key`, and the test after it.
