# 1224. A phone that runs again after a copy of it trusts its old receipts

**Status:** partly fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A van's backup was restored on a second device, which withdrew its deposits. The first then ran again. It offered its roads and showed no `shared_until`, while the boxes vouched for `unknown`.

**Cause.** Its files were the originals, and nothing had changed, so it sent nothing until a renewal was due, about a day later.

**Fix.** An entry's first `View` has the number of one record of the phone's that it keeps. If that is above the phone's own, the phone acts as after [a rollback](920-rolled-back-phone-shares-again.md): it withdraws from every zone, and shares nothing until `control --share`. The copy may have erased something.

**Cost.** About 20 bytes for each link.

**What failed.** Renewing one zone at each start finds the copy at any entry. But it shows keepers each start of the app, and broke the three stories in which a woken phone deposits nothing.

**What is left.** An entry that keeps none of the phone's zones shows nothing. Phones are advised to use one that does, and otherwise find out at their next change or renewal.

**Test.** `tests/deposits/test_second_devices.py::test_a_phone_with_no_change_finds_that_its_copy_has_withdrawn_its_deposits`

The finder's script expects the answers back unasked, and so still reports a bug. With a check that the van offers nothing, and then `control --share`, it passes. Its `--erase` form passes unchanged.
