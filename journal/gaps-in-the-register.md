# How the service finds a gap in its register

A register that lacks a phone must not enrol a reinstall, which would leave the old key in ([bug 922](bugs/922-lost-register-misses-phones.md)).
In 0.9.0 hubs repeated a register's last row, whose id is a time. A wrong clock then made a gap ([3186](bugs/3186-service-clock-put-back.md)),
a refill did not end one ([3187](bugs/3187-refilled-copy-refuses.md)), and hubs forgot what they knew ([3185](bugs/3185-restarted-boxes-miss-a-restored-service.md)).

A seeded test enrols, renews, wipes, restores and refills two or three copies, with clocks two hours out either way. A copy may refuse only while it lacks a phone,
and must refuse if it lacks one that the visiting box has been told of.

| Option | Result |
| --- | --- |
| 0.9.0 | Fails 26 of 30 seeds. |
| Have boxes save 0.9.0's marks | Not built. It makes 3187's false refusal permanent. |
| A mark names the last key enrolled | Not built. Having that key proves nothing about earlier ones, since renewals reorder the rows, and the same phone may enrol again. |
| **A mark is a run's random id and its count of enrolments** | Passes all 30. A copy has another's marks once it has read that one to its end. |

The id is a run's, since a register that is rolled back would count to the same number twice. Hubs are given the latest 12 marks.

**Lag.** A box can bring a mark before the other copy does. 0.9.0 told that from a loss by the clock. Now a copy waits up to 2 s for the marks that it lacked
when the phone called, and then refuses. So copies that are cut off from each other may both refuse, which they did not before.
At first `/healthz` waited too. A monitor with a timeout of 2 s would have taken a service with a gap for a dead one, so it now goes by the last such wait.

**Upgrading.** A register of 0.9.0 gets marks for its rows at its first write, so boxes' old marks and a noted gap mean what they did.
At first a copy's place in another's rows also counted as a mark. A later row then hid a noted gap, which a test showed. It now counts only for a copy of 0.9.0.
Two real copies were upgraded one at a time, with each down in turn and phones enrolling. Neither warned falsely.
