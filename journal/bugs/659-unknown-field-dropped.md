# 659. An observation's unknown field is dropped

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Trips with `travel_mode: "bike"` got 200, and were published as a car's. `GET /v1/shared?segment=2` ignored its query.

**Cause.** A posted observation went through the reader of files, which rightly ignores other columns. A call that takes nothing never looked at its query.

**Fix.** Both get 400, with the field's name, as the manual says.

**Cost.** An app that sends fields of its own must leave them out.

**What failed.** Nothing.

**Test.** `tests/client/test_plain_mistakes.py::test_an_unknown_field_or_parameter_is_refused`
