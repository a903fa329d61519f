# 05. An erase misread its times

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** `--since` in Unix milliseconds erased everything, and a date with an offset erased too
little.

**Cause.** `datetime.fromisoformat` takes any character between a date and a time. So 1801011600000 was a day
in 1801, and the offset in `2026-12-02+00:00` was a time of day.

**Fix.** `period_edge` uses the reader of trips' times, and also takes a date or an hour alone, with or
without an offset. It refuses all else.

**Cost.** ISO weeks such as `2027-W01` are no longer read.

**What failed.** Nothing.

**Test.** `tests/files/test_times.py`. The script covers the other filters too: see their files.
