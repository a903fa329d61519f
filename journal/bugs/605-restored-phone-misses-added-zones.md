# 605. A restored phone never withdraws from zones that an edition added

**Status:** fixed

**Found by:** the independent test of the keepers, and that of the operator's tools

**How it showed.** A phone was restored or wiped, took the latest edition and erased everything. Its status had no
`shared_until`, and boxes went on serving its answers on the new roads.

**Cause.** It swept only the zones of the map that it started with.

**Fix.** For three days [the ledger](../ledger.md) sweeps every zone that a map gains. It reports `shared_until` until
it has met hubs with no newer map, so a suspended phone stays to fetch the edition.

**Test.** `tests/deposits/test_ledger_machine.py`.
