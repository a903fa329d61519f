# 277. One road at 0,0 spoiled a change of coordinates

**Status:** fixed

**Found by:** the independent test of the map fixes, third pass

**How it showed.** A map in UTM metres had one road at `0,0`. On an export with a new origin, or in degrees, all trips
were set aside (F13). On a small map they stayed, but `erase --area` missed those of a closed road with no warning.

**Cause.** Since the fix of 260 a map's corners are landmarks, so the stray always was one. It pulled the least-squares
fit onto itself, and so was never among the worst, which are dropped.

**Fix.** A fit by medians comes first. Landmarks that miss it by 5 km, and by 20 times the usual error, are left out.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/model/test_stray_roads.py`.
