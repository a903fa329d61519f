# 611. A suspension just after a change of `live` goes unsent

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** The phone's answer was served for 55 s.

**Cause.** The suspension came between two routers, so it had none to withdraw with, and only upkeep joined again.

**Fix.** A suspension ends by joining if the ledger has anything out.

**Test.** The step `live_and_suspend` of `tests/deposits/test_ledger_machine.py`.
