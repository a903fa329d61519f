# 23. A trip that leaned on a labelled hour had no label

**Status:** fixed

**Found by:** the independent tests of the model and of the clients

**How it showed.** A trip at 08:55 took 186 s from a disputed hour 9, and was not `degraded`. The command
printed later departures with no label.

**Cause.** Only the reply of a leg's own hour was looked at, and only the first departure's labels were
printed.

**Fix.** A leg's times carry the label of every hour that has a share in them. One function prints each
departure.

**Cost.** More trips are `degraded`: those that do lean on such an hour.

**What failed.** Nothing.

**Test.** `tests/model/test_routes.py::test_a_trip_that_leans_on_a_labelled_hour_is_degraded` and
`test_each_departure_is_printed_with_its_own_labels`. Its scripts pass on an installed build.
