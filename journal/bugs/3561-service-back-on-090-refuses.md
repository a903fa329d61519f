# 3561. A service that had been back on 0.9.0 refused reinstalls for good

**Status:** fixed

**Found by:** an independent tester, with `enrol/service_back_on_090_refuses_for_good`

**How it showed.** The only copy was upgraded, put back on 0.9.0 and upgraded again. It had every phone, and said that it had lost some.

**Cause.** A register got marks for 0.9.0's rows only once. Boxes then repeated a later row, which no mark covered.

**Fix.** A register notes the last row that its marks cover, and gives marks to any rows beyond that. A gap that 0.9.0 had noted and filled no longer holds back the register's own mark.

**Cost.** One more small write in each commit of a phone.

**What failed.** Nothing.

**Test.** `test_rows_count_that_0_9_0_wrote_after_an_upgrade_was_undone` in `tests/enrolment/test_gaps.py`.
