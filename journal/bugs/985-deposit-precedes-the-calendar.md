# 985. A phone deposits under its own time-zone rules before it has its box's

**Status:** limit

**Found by:** a test of 0.7.0 that failed now and then

**How it showed.** For a moment the box served another hour's time, and nothing said whether that was labelled.

**Cause.** The deposit can precede the calendar's notice.

**Fix.** None was needed. Each deposit has a digest of its calendar, offsets included, and a keeper labels one that
differs from its own. Holding deposits back would give no answer in place of a labelled one.

**Test.** The case "another clock" in `tests/deposits/test_days.py`.
