# 3111. A rider's own answer on a road with a notice lacks `best_confidence`

**Status:** fixed

**Found by:** an independent tester, with `load/own_answer_with_notice_lacks_best_confidence`

**How it showed.** A phone that withholds a road gave its own answer as degraded, with no `best_confidence`.

**Cause.** The desk added the reason alone.

**Fix.** It adds the answer's own confidence too.

**Test.** `tests/now/test_notices_on_real_boxes.py` checks it on the rider's own answer.
