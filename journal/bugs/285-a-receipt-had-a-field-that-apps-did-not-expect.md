# 285. A receipt had a field that apps did not expect

**Status:** fixed

**Found by:** a rerun of the testers' scripts on an installed build

**How it showed.** A call with both new observations and duplicates got `known` in its receipt. Two scripts that
compare the receipt with that of 0.5.0 failed. It was never released.

**Cause.** The fix of bug 104 gave every caller what only `hivewise observe` needs, to count merged files apart.

**Fix.** The command asks for it with a header. Any other receipt, and its OpenAPI schema, are as in 0.5.0.

**Cost.** One more header between the command and its node.

**What failed.** Nothing.

**Test.** `tests/client/test_import_counts.py::test_the_receipt_of_an_app_has_only_the_counts`.
