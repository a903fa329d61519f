# 1441. The lab reported missing replies after its own apps had stalled

**Status:** fixed

**Found by:** the project's tests on real processes, while their processes were stopped for up to 2 s

**How it showed.** `lab check` found `one_reply.missing` on a machine that was lost just after a stall.

**Cause.** A machine's pulse was taken to mean that its apps had written out all their replies. A launcher's pulse goes on while its apps are stalled. A packed process that woke wrote its pulse, or ended the run, before it had looked at the questions that fell due meanwhile.

**Fix.** A launcher's pulse says how far behind its apps are. A packed process ends its overdue questions before each pulse.

**Cost.** The time before a loss in which missing replies are not judged is now 0.25 to 0.5 s on a calm machine. It was 0.35 s.

**What failed.** Nothing.

**Test.** `tests/cluster/test_machines.py::test_a_run_survives_machines_that_restart_freeze_and_are_lost` and `tests/packed/test_packed_runs.py::test_processes_that_stall_until_after_the_end_still_end_every_question`.
