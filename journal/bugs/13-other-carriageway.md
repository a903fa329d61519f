# 13. A road's trips were published for the opposite carriageway

**Status:** fixed

**Found by:** the independent test of files and the field

**How it showed.** An export numbered by row split the northbound road, so that its id named the southbound
one, 15 m away. That road then answered with the northbound jam.

**Cause.** Any similar road with the old id was taken for the same road under new junction ids, though the
map's other junctions had kept theirs.

**Fix.** With other junctions, the segment must be the only exact copy. A merely similar one counts only if
most roads kept their ids and changed their junctions, and nothing else there is like it. Equal junction ids
are no proof where most junctions were renamed. On the three public maps (29,515 roads), under seven kinds of
change, no road went to a wrong segment.

**Cost.** A road that is surveyed again by over 2 m in the same map that renames just its own junctions is set
aside.

**What failed.** The first rule still sent one of Campo Grande's 24,924 roads astray when all junction ids
rose by one, and lost six to a plain survey.

**Test.** `tests/store/test_same_road.py`.
