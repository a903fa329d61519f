# 682. Callers that go silent stop the enrolment service

**Status:** fixed

**Found by:** the independent test of field faults

**How it showed.** 1,014 callers sent a request's head and no more. Nobody could then enrol, and no box heard of a
revocation. Frozen downloads of the edition did the same.

**Cause.** The service waited with no timeout, bounded no connections, and kept the limit of 1,024 open files.

**Fix.** It serves through the nodes' listener, and raises that limit. A caller has 10 s to finish its request, and a
download may stall for 75 s. With no room, the least used connection is closed. So `--bind '[::]:PORT'` takes IPv4 too. The
TLS certificate is also read again when it changes.

**Cost.** A phone that needs over 10 s to send its request must try again.

**Test.** `tests/enrolment/test_running.py::test_callers_that_go_silent_do_not_stop_the_service`
