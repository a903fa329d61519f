# 635. An equal row with no id was dropped, and a longer export doubled a row

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** A second vehicle with no id was called a duplicate. An export that gained a bus stored its car twice.

**Cause.** A send with no id could claim an equal row. A file's equal rows were numbered whatever their modes.

**Fix.** A send with no id is always another observation, as the manual says. A file numbers equal rows within each mode. Where modes differ the store counts its equal rows, so that earlier releases' numbers do no harm.

**Cost.** An app that sends trips with no id, after its log was imported, now stores them twice. It should give ids. At first the other order did so too (1104).

**Test.** `tests/store/test_erased_names.py::test_a_longer_export_adds_only_what_is_new_whatever_the_modes`, and `tests/store/test_durability.py::test_a_logged_trip_counts_once_and_a_send_with_no_id_is_always_another`
