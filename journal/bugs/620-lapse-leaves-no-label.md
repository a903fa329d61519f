# 620. A lapsed deposit left no label

**Status:** fixed

**Found by:** the independent test of keepers, and the independent test under load

**How it showed.** An asker got confidence 0.97, and a second later a vouched 0.26.

**Cause.** The keeper forgot the deposit at once, and the asker took its word that the offer had fallen.

**Fix.** Its confidences count for 130 s more, in memory only, unless the phone sends a new record.

**Cost.** 130 s of labels where the lapsed deposit was the best by a tenth.

**What failed.** Nothing.

**Test.** `tests/deposits/test_sleepers.py::test_a_deposit_lapses_with_its_lease_unless_its_phone_runs`.
