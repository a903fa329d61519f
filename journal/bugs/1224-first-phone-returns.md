# 1224. A phone that runs again after a copy of it trusts its old receipts

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A van's backup was restored on a second device, which withdrew its deposits. The first then ran again. It offered its roads and showed no `shared_until`, while the boxes vouched for `unknown`.

**Cause.** Its files were the originals, and nothing had changed, so it sent nothing until a renewal was due, about a day later.

**Fix.** An entry's first `View` has the number of one record of the phone's that it keeps. If that is above the phone's own, the phone acts as after [a rollback](920-rolled-back-phone-shares-again.md): it withdraws from every zone, and shares nothing until `control --share`. The copy may have erased something.

A crowded box hands phones to others, which may keep none of their zones. After a start, such a phone sends one blind withdrawal with the lowest number and no lease. Any record outbids it, so keepers
answer with the number that they hold, and change nothing.

**Cost.** About 20 bytes for each link. With such an entry, one small message to a zone's keepers at each start, which shows them that an alias has started. Their disks and askers show nothing.

**What failed.** Renewing one zone at each start finds the copy at any entry. But it shows keepers each start of the app, and broke the three stories in which a woken phone deposits nothing.

**Test.** The first two stories in `tests/deposits/test_second_devices.py`

The finder's script expects the answers back unasked, and so still reports a bug. With a check that the van offers nothing, and then `control --share`, it passes. Its `--erase` form passes unchanged.
