# 569. Three like roads that move by their spacing lose or pool trips

**Status:** fixed

**Found by:** the independent test of the last fixes to the store

**How it showed.** Three roads of 300 m joined the same junctions, 6 m apart. A new map kept their ids and moved all by 6 m. Two roads' trips
were pooled, with no warning. If the third was also 3 m shorter, the second's were set aside, with a warning. 0.5.0 passes both.

**Cause.** Two of the new segments are exact copies of their neighbours on the old map, as if one road had closed, one had opened and the ids had
shifted. By the code, a copy counts for more than an id. The case with a new length came with the fix of 567.

**Fix in 0.6.0.** None.

**Cost.** None.

**What failed.** Nothing was tried. To believe the ids here is to bring back 565 and 567, which gave another road's time on likelier maps.

**How it ended.** [The strict comparison](../comparing-maps.md) keeps roads that moved alike with their ids and lengths. If a length changed too, all three are in doubt and none is pooled. `map build --same ids` settles that.

**Test.** `tests/maps/test_comparing.py`.
