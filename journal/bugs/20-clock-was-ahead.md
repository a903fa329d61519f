# 20. Trips stored while the clock was ahead outweighed all others for good

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Three cars dated ten years ahead beat 400 real ones, through restarts.

**Cause.** A date was held to today only on arrival. Weights count back from a context's last trip.

**Fix.** `Model.misdated` names the contexts that hold a trip after today and one that is not, and the store
learns those again. One with only later trips waits for a real one, since a clock that is behind looks the
same.

**Cost.** A start, or a date that goes back, looks once at every context.

**What failed.** Nothing.

**Test.**
`tests/model/test_order.py::test_trips_from_a_clock_that_was_ahead_are_found_once_they_outweigh_real_ones`,
and the store's in `tests/store/test_durability.py`. Its scripts pass on an installed build.
