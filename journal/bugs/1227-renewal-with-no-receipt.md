# 1227. A phone that restarts trusts a receipt that its own renewal has outbid

**Status:** fixed

**Found by:** the random schedules, with `22295 --most-boxes 40 --sleep`

**How it showed.** A running phone's answer was left out of every pool from a heal to the end of the run.

**Cause.** It had renewed an unchanged record at a keeper that was cut off, had no receipt, and was killed. At the heal that keeper cut the record down, and its higher number replaced the others' figures. The phone's row still had the earlier receipt, so after its restart it sent nothing.

**Fix.** A row loses its receipt as it takes a new number, so a renewal is repeated after a restart until it has one.

**Cost.** A phone that is killed during a renewal sends it again. A phone that does not run again is not helped: that rests on the keeper.

**What failed.** Nothing.

**Test.** `tests/deposits/test_unconfirmed_renewals.py`
