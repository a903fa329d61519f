# 3105. A suspended box deletes its notices

**Status:** fixed

**Found by:** an independent tester, in `load/suspended_box_deletes_notices`

**How it showed.** With deposits off, 20 s of suspension lost a closure for good, and every answer was labelled until `ca lost`.

**Cause.** After `deposit_s` a suspended box deleted all of a keeper's rows, its notices and its annals too. At a start it went by the wall clock, so a clock that was ahead did the same.

**Fix.** Notices have [a file of their own](../notices-at-every-box.md). A suspended box deletes only devices' records, and only once it has itself counted out the lease, and at least 250 s. On the wall clock's word it deletes only their figures, which leaves a label.

**Cost.** A box that starts suspended keeps lapsed records' aliases, contexts and confidences for up to one more lease.

**Test.** `test_a_suspended_box_keeps_its_notices_and_its_past` in `tests/deposits/test_box_shelf.py`.
