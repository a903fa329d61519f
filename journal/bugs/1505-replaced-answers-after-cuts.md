# 1505. Replaced answers are used for over 10 s in four schedules

**Status:** fixed

**Found by:** [5,000 fresh schedules](../last-checks-of-0-8-0.md)

**How it showed.** In 950774 and in 952829 with `--sleep`, a consensus pooled an opinion that had been replaced. In 954451 and 955109, with `--sleep --routes`, which adds erases, a keeper also served such a deposit. All have `--most-boxes 20`.

**Cause.** Three were the judge's errors.

- In 952829 and 954451 the fault `restore` gave a box its old tables, but the run's events showed only a kill and a start. So the judge held the box to what it had been told and had lost.
- In 950774 the judge expected a phone to tell a hub again after a cut. The phone had its receipt by then, and the hub had met no other since. Its reply was labelled and came 62 s after the receipt, which the promises allow for 3 minutes.

955109 is limit 86: two boxes were added on opposite sides of a cut, and never met. It is not excused, and still fails.

**Fix.** The run records `old_tables`, which makes a hub forget and does nothing else. After a cut, a device with a receipt counts as telling a hub only if that hub has since met another.

**Cost.** None.

**What failed.** Recording the fault as `restore` passes both seeds too. But that event also says that trips may be lost and ends a stable period, so it would have excused other breaches.

**Test.** The last two in `tests/check/test_news.py`, which also plant the breaches that must still be found, and `tests/known/test_fresh_schedules.py`.
