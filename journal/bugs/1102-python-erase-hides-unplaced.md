# 1102. Python's `erase` returned as done when an area may have missed trips

**Status:** fixed

**Found by:** the independent test of the clients and connectors

**How it showed.** Trips on a road whose edition had not come stayed, and were published once it came. The command exits 1 in that case.

**Cause.** `Client.erase` looked only at the report's `pending`.

**Fix.** It raises, with the command's words, which name the segments.

**Cost.** An app that erases by area must now handle that error, or call `erase_fully`.

**Test.** `tests/client/test_embedded.py::test_an_erase_that_may_have_missed_trips_does_not_return_as_done`
