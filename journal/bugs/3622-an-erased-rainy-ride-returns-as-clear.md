# 3622. An erased ride in the rain returns as clear

**Status:** fixed

**Found by:** an independent tester, with `store/erased_rainy_ride_returns_as_clear`

**How it showed.** An app sent rides in the rain, and the rider erased them. Their export, given with no `--weather`, was stored and published.

**Cause.** A ride's hashes had its weather. A trace does not tell that, and the default is `clear`.

**Fix.** The hashes of a ride's moments and passes have no weather. Those of a whole trace, and those of 0.9.0, are tried with each weather.

**Cost.** To correct a ride's weather takes `with_erased`, as its refusal already said.

**What failed.** Nothing else was tried.

**Test.** `tests/store/test_exact_erases.py::test_an_erased_ride_is_known_in_any_weather`
