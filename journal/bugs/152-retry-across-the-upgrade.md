# 152. A trip that 0.5.0 stored with nine decimals got 409 when it was sent again

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** The same call was refused after the upgrade as a different observation.

**Cause.** 0.5.0 rounded such a time on one path. The fix of bug 17 always cuts it off.

**Fix.** A stored trip with an id and a time finer than milliseconds is also known one microsecond earlier.

**Cost.** None measured.

**What failed.** Nothing.

**Test.**
`tests/store/test_sources.py::test_a_retry_is_known_again_though_an_earlier_release_rounded_its_time`.
Its script passes on an installed build.
