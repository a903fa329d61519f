# 260. Shifted junction ids gave the next street's time

**Status:** fixed

**Found by:** the independent test of the last routing and map fixes

**How it showed.** Streets were evenly spaced and avenues were not. A new export lacked one junction and lay 3 m
further east. Seven of eight roads got another street's time with no label, from an old-map van and from stored
trips. 0.5.0 did so only if the roads' ids had shifted too. A far origin in place of the 3 m did the same.

**Cause.** Each landmark was paired with the street that now had its junctions' ids, so the map seemed to have
moved by a block. Nothing asked whether another move fitted as well.

**Fix.** A landmark that is still in place under its own id is not paired with another road. Landmarks include the
map's four corners. A move is in doubt if its fit is too loose to tell one street from the next. Unless it carries
the corners onto the new map's, it is also in doubt if like roads still lie at the old places, or if one block
further on fits as well. Then roads are set aside or refused, and an offer is filed as in doubt under each like
road where the fit or an overlay (275) puts it, so that poorer answers are labelled.

**Cost.** A grid that really moves by whole blocks, and changes its outline as it does, has its trips set aside.
Taking the landmarks of a map of 98,000 segments takes 0.43 s, where it took 0.34 s.

**What failed.** Doubting such a move whenever a landmark was missing set aside three of four grids that had only
moved by two blocks and closed 3% of their roads. The corners tell that case.

**Test.** `tests/model/test_shifted_junctions.py` and `tests/store/test_exports_of_a_grid.py`. 600 of the latter's
random chains of six exports took no road for another, in a store or between peers. A second reader saw the first
file's test fail with the first sentence of the fix taken out.
