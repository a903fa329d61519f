# 78. The console misled

**Status:** fixed

**Found by:** the independent test of files and the field, in a browser; the last fault by one of this fix's own tests

**How it showed.** A second click answered for the opposite direction in silence. The nearest green road was
that of the previous time. In a partition it said that no device is surer. A plot dropped a press's label. It
spoke of degraded answers while 97% were refused. And a page that came within a second of the load's end saw
no questions asked, for as long as it stayed.

**Cause.** The page used the last polled state, and its words took no account of cuts or refusals. A label
with no room was skipped. The loop that asks and the loop that scores each tested for a watcher by themselves,
so one could end alone.

**Fix.** The reply is headed as the other direction, the green road is looked up for the question's own time,
and the words name the side of the cut and lead with refusals when those are many. Close labels are joined.
The asking ends only with the scoring.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** Six tests in `tests/console/test_console.py`, from
`test_a_page_that_comes_just_as_the_load_ends_gets_a_load` on.
