# 728. A phone that is set up again from its issued credentials withdraws nothing

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** Within a day of its enrolment it took itself for new. Its erase was confirmed, and its answer was
still served.

**Cause.** Nothing on the phone differs from its first run.

**Fix.** It asks the keepers. A new phone's first record in one zone has a number that falls with time, so any earlier
life outbids it, and it then sweeps. That costs each new phone one record. Having every new phone sweep would cost one
for each zone.

**Test.** The step `reinstall` of `tests/deposits/test_ledger_machine.py`.
