# 34. A round trip measured as 0 made a phone's node spin for good

**Status:** fixed

**Found by:** the independent test of the network under load

**How it showed.** A phone on the same LAN as its box asked a trip while the box was silent for 0.35 s. It
never replied again, and ignored SIGTERM.

**Cause.** Stamps are whole milliseconds, so a link's round trip could be 0. A question set its timer one
round trip ahead, and `Agenda.run` rang it again and again at the same moment.

**Fix.** A round trip is at least 1 ms. Apart from that, `Agenda.run` moves a chain of over 16 timers that
stays at one moment on by 1 ms, so no timer can hold the node. The count of doubled casts, which stopped a
link's copies once it passed 2^32, now wraps.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/links/test_agenda.py`, and
`tests/links/test_stream.py::test_doubled_casts_go_on_when_their_count_wraps`. Its script passes on an
installed build.
