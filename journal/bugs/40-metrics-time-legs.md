# 40. A phone's `/metrics` timed each leg of a trip under way

**Status:** fixed

**Found by:** the independent test of the clients, and of the model

**How it showed.** With the ask-only token, or none, a reader saw each held-back leg within 0.1 s of its end.

**Cause.** `hivewise_observations` was the live count of stored trips.

**Fix.** A phone gives that gauge only to a local caller with the owner's token.

**Cost.** A scraper of a phone must send the token to get it.

**What failed.** Nothing.

**Test.** `tests/client/test_callers.py::test_only_its_owner_sees_a_phone_count_its_trips`. On an installed
build, `metrics_time_a_riders_legs`, `metrics_time_each_leg` pass.
