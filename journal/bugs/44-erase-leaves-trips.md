# 44. An erase left trips behind

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** An erase by id found nothing after an import with `--source`. One given while the store was
lost was undone by its return. An erased row with a bad bit went on shaping an answer.

**Cause.** A trip lost the key of its first id. Only rows that are present leave fingerprints. Only the
contexts of sound rows were learned again.

**Fix.** A trip keeps a key for each id that it was sent with. Erasing a damaged row learns every context
again. Once trips have gone missing, each erase keeps its filter encrypted, and then replaces the key by its hash.
Every store holds the key as of its last commit. So one that returns can read the erasures that it missed, and does
them, while nothing else on the device can. The stamp carries the key across a wipe.

**Cost.** On such a device each erase leaves a file of 540 bytes or more, until everything is erased. Whoever has both
that file and an earlier backup can read the filter. A returned store still shares nothing until `control --share`,
as an erase may have left no file: on a full disk, in a folder that is gone, or one that was waiting when the store
went. A copy from before 0.6.0 has no key. In those cases the rider must repeat the erase. A trip that 0.5.0 renamed
is found only by its longer id (139).

**What failed.** Keeping the filter as it is, or hashed: an area is what the rider wanted gone, and a map has few
enough roads to try them all.

**Test.** `tests/store/test_restores.py::test_a_trip_is_erased_by_either_id_that_it_was_sent_with`,
`test_an_erased_trip_whose_row_is_damaged_shapes_no_answer`, and `test_a_store_that_returns_catches_up_on_every_erase`
with the two after it.
