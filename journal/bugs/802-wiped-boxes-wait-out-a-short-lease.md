# 802. Wiped boxes with a shorter lease wait out only their own

**Status:** limit

**Found by:** a reading of the rule for leases

**How it showed.** Two of three boxes are wiped and given a lease of 100 s, while the third is off and has missed an erase. It returned
after 270 s with the old lease, and served the erased answer.

**Cause.** Nobody in their reach remembered the longer lease.

**Fix.** The erased answer no longer returns, as in bug 801. A table that waits out a lease begins a new [origin](../origins.md).

**Cost.** As in that bug.

**What failed.** See that entry.

**What is left.** What they lost has no label once their own lease has passed. They have the very files and packets of wiped boxes
whose lease was always short. So they wait three days in both cases or in neither, and a network with deposits off would label for
three days where it now recovers in 250 s.

**Test.** `tests/deposits/test_forgetting.py::test_an_erase_outlasts_the_memory_of_most_keepers`. The missing label's test in
`tests/known/test_keepers_limits.py` is expected to fail.
