# 344. A suspension with a chunked body waited for a long erase

**Status:** fixed

**Found by:** the independent test of the clients, files and store

**How it showed.** During an erase of 7.8 s, with four chunked calls of observations waiting, a chunked
suspension took effect after 7.3 s.

**Cause.** Any body of unknown length took one of the four places for uploads, which observations hold while
they wait for the store.

**Fix.** Only calls that allow a long body take a place: observations and `erase`.

**Cost.** Other calls may each hold up to 64 KiB at once.

**What failed.** Nothing.

**Test.** `tests/client/test_bodies.py::test_a_control_of_unknown_length_waits_for_no_upload`.
