# 1460. Erased rows returned in another export, or after a junction was redrawn

**Status:** fixed

**Found by:** the fifth independent test of the clients

**How it showed.** `observe` knew a log's stored rows, but stored and published its erased ones again, once the log had gained ids or offsets, or lost its source. So did the very same file, after an edition gave a junction a new id.

**Cause.** An erased row was sought under fewer labels and times than a stored one, and only by its road's junctions and length.

**Fix.** It leaves a hash for each label that it had room for too, and each such hash takes one arrival in a call, as a stored row does. Times are tried with an offset and without.
Each hash is left twice: by the road's junctions and length, and by its id and place to within some 200 m.

**Cost.** A log's row leaves 32 bytes where it left 8, and 64 with a source and an id. Erasing 100,000 took 6.1 s where it took 3.8, uncompiled.
The hash with no label confirms a guess at a row's road, moment, weather and seconds, as its fingerprint did.

**What failed.** The id alone would leave out another road's equal row once a CSV reused it. A table from a road's new names to its old one would have shown which roads were erased.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_however_a_log_is_exported_it_adds_what_it_would_have_without_the_erase` compares 432 pairs of exports with a store that erased nothing. The test after it redraws the road.
