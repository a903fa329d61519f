# 29. An expert whose device had slept was unheard for up to 28 s after waking

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** Embedded experts slept for 280 s. After they woke, poor answers went out unlabelled.

**Cause.** The agenda's clock counts sleep, but the system's waits do not, so the rest of a long wait ran
after waking.

**Fix.** A wait for an alarm lasts at most 2 s, after which the clock is read again. That needs no call that
only Linux has, and cannot wake a sleeping device.

**Cost.** An idle node's process wakes every 2 s while its device is awake, and sends nothing then. The energy
was not measured.

**What failed.** Nothing.

**Test.** `tests/links/test_machines.py::test_an_alarm_that_fell_due_during_sleep_rings_with_no_input`. Its
script passes on an installed build.
