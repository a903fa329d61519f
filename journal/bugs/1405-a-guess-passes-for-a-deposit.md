# 1405. A network that never had a deposit labelled for three days

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Three boxes had `deposit_s = 0`, and one phone. After a power cut two came back with empty disks. The labels ended after 255 s on 0.7.0, and now did not.

**Cause.** A keeper took any record that outlasted its own lease as a sign of deposits that long, and would wait them out. But a phone that is new or restored withdraws for the longest lease, on a guess.

**Fix.** Only figures, or what is left of them, are such a sign.

**Cost.** If deposits are turned off, and every keeper that remembers them is then wiped, a running phone's withdrawals no longer tell of the old lease. That is within [bug 802](802-wiped-boxes-wait-out-a-short-lease.md). Origins still keep an erased answer out.

**What failed.** Leaving out only a new phone's probe was rejected on paper, since one restored phone would have done the same.

**Test.** `tests/deposits/test_lease_changes.py::test_a_phones_guess_at_its_past_gives_no_lease_to_a_network_with_no_deposits`
