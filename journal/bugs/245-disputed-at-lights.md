# 245. Honest answers are often disputed on roads with a light

**Status:** open

**Found by:** the independent test of the model's later fixes

**How it showed.** Half of all trips waited 70 to 110 s. With 12 riders of four trips, 24 of 200 roads were
`disputed`, and 20 in 0.5.0. Without the network it is 13, 2, 6.5 and 7.5% with 4, 6, 8 and 12 trips, in both
releases.

**Cause.** A gap is excused only if one side shows common stops, and few trips show none. A rider who mostly met
red then contradicts those who met green.

**Fix.** None yet. Such experts do differ threefold, so to excuse them would also excuse a cyclist or a lie.

**Cost.** None.

**What failed.** No fix has been tried.

**Test.** `tests/known/test_model_limits.py::test_riders_who_met_a_light_by_turns_are_not_disputed`. It is expected
to fail.
