# 377. A relay with an old map stayed a hub by itself, or made every volunteer retire

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes, before any release had it

**How it showed.** Such a relay could reach volunteers but no box. All 1,800 answers for its roads were poor, and had no label. With the boxes down,
its return made all volunteers retire, and questions were refused for 10 to 16 s.

**Cause.** A fix of [bug 397](397-relays-with-several-other-maps.md) had volunteers with unlike maps refuse to join, and one of them give way.
Each judged that from what it alone knew, so sometimes neither gave way, and sometimes both did.

**Fix.** That fix is undone. A volunteer refuses to join another hub only if it is itself retiring.

**Cost.** Part of bug 397 is open again.

**What failed.** Nothing.

**Test.** `tests/sim/test_standbys.py::test_a_standby_with_an_old_map_that_reaches_only_volunteers_is_not_passed_over`.
