# 05. An erase over HTTP ignored part of its filter

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** `POST /v1/erase?segments=1` with a period erased every road. An id with a line's end erased
nothing.

**Cause.** A query string was ignored on all but `GET`. Ids were stripped when stored, but not when erased. A
repeated key kept its last value.

**Fix.** A query string on any other method is refused, and so is a repeated key in a call that changes
something. Ids are stripped alike.

**Cost.** A caller that adds a query string to a `POST` now gets 400.

**What failed.** Nothing.

**Test.** `tests/client/test_callers.py::test_an_erase_that_could_be_misread_is_refused`,
`tests/client/test_callers.py::test_an_id_erases_its_trip_as_it_was_sent`. On an installed build,
`erase_misreads_its_filters` passes.
