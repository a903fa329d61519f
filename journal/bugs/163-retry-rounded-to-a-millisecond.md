# 163. A retry across the upgrade got 409 if 0.5.0 had rounded its time up to a millisecond

**Status:** fixed

**Found by:** the independent test of the later fixes to the store and to reading files

**How it showed.** A trip at `.123999789` that 0.5.0 had stored was refused as a different observation.

**Cause.** The fix of bug 152 left out stored times that are whole milliseconds.

**Fix.** Every stored trip with an id is also known one microsecond earlier.

**Cost.** None measured.

**What failed.** Nothing.

**Test.**
`tests/store/test_sources.py::test_a_retry_is_known_again_though_an_earlier_release_rounded_its_time`.
Its script passes on an installed build.
