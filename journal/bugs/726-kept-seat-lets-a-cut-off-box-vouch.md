# 726. A box that is cut off goes on vouching once its name has a new key

**Status:** partly fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** Of two boxes, one seemed dead but was only cut off. It was replaced with `--keep-seat`. An erase got its receipt
from the other two, while the old box vouched for the erased answer.

**Cause.** Quorums count seats, and two machines then hold one. A name that was revoked with no such flag got its seat back too.

**Fix.** Without the flag, a new key gets a new seat. The old seat takes another name, and counts as missing like any retired box's.

**Cost.** A network of two then gives no receipts until `ca retire --switched-off`, which the authority's warning spells out.

**What failed.** Nothing was built for the flag itself. Two more designs were weighed. If the new key counts toward two thirds only once the old box has
heard of its revocation, a dead box ends receipts for good, as with no flag. If it counts after some wait, the cut need only last longer.

**What is left.** `--keep-seat` is the operator's word that the old box is off, and no rule can do without that. Take boxes A and B. If
B dies and is enrolled again, a receipt is due from A and the new B within 10 s. If A dies instead, B goes on vouching alone. Now cut B
off, and enrol it again. Each side sees just what it saw in one of those runs, so one gives the receipt and the other vouches. The only
way out is that half of the boxes never vouch, which labels every answer of a network of two while one is down.

**Test.** `tests/enrolment/test_roles.py::test_a_revoked_box_counts_as_missing_though_its_name_has_a_new_key`. The test after it, with
the flag, is expected to fail.
