# 1302. With a full disk, a box's visit failed along with any write in its batch

**Status:** fixed

**Found by:** a test of the service's full disk, which failed once

**How it showed.** The box got 503 in place of the list of revoked keys. On a busy service most batches have a write.

**Cause.** Calls share a commit, and a failure was given to all that were still waiting.

**Fix.** After a failure each is tried alone.

**Cost.** A failed batch takes twice the work.

**Test.** `tests/enrolment/test_revoking.py::test_a_write_that_fails_takes_no_reader_of_its_batch_with_it`
