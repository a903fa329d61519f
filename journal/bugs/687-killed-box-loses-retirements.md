# 687. A box that is killed just after revocations serves those phones on

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** A lone box was killed 0.1 s after it fetched six revocations. Four of the phones were still served two
minutes later.

**Cause.** It noted how far it had read the service's lists before those were on its disk.

**Fix.** The note says how many retired keys the box then knew of. A start that finds fewer reads them all again. That also
covers a damaged or restored file, which flushing first would not.

**Cost.** One more reading after such a start, and after the upgrade: 5 MB for 100,000 keys.

**Test.** `tests/enrolment/test_running.py::test_a_box_that_lost_the_lists_which_it_had_read_reads_them_again`
