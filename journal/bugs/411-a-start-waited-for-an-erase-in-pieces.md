# 411. A node did not start until an erase in pieces had ended

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A box with 120,000 trips and a waiting erase had no API for 23 s on a tight disk. It was never
released.

**Cause.** The start carried out all 16 pieces.

**Fix.** It tries one commit. If that has no room, the roads are withheld, and the pieces follow once the node serves.
The same box was ready in 2.6 s.

**Cost.** A start with a waiting erase finds its trips twice.

**What failed.** Nothing.

**Test.** `tests/store/test_journal.py::test_an_erase_with_no_room_for_one_commit_is_made_in_several`.
