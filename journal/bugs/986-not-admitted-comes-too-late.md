# 986. A shut-out phone's `not_admitted` comes too late for the Python client

**Status:** fixed

**Found by:** a test of the enrolment service, which asked over HTTP instead

**How it showed.** The client could give a refusal of its own, which is worth a retry, to a phone that was revoked.

**Cause.** The node waited for a hub until the deadline, as the client does.

**Fix.** A node that knows its certificate to be unusable waits half as long.

**Cost.** A node whose own clock wrongly calls it expired has half the time for each question.

**Test.** The tests in `tests/enrolment/test_running.py` now ask through the client.
