# 44. An erase left trips behind

**Status:** partly fixed

**Found by:** the independent test of the store

**How it showed.** An erase by id found nothing after an import with `--source`. One given while the store was
lost was undone by its return. An erased row with a bad bit went on shaping an answer.

**Cause.** A trip lost the key of its first id. Only rows that are present leave fingerprints. Only the
contexts of sound rows were learned again.

**Fix.** A trip keeps a key for each id that it was sent with. Erasing a damaged row learns every context
again. A store that was missing during an erase stops sharing when it returns, until the erase is repeated and
`control --share` given. So does one from before a wipe.

**Cost.** The returned trips are withheld, but stay on the disk until the rider repeats the erase. A trip that
0.5.0 renamed is found only by its longer id, until it is sent with the shorter again.

**What failed.** Repeating that erase unaided would mean keeping its filter, and an area or a list of ids is
what the rider wanted gone.

**Test.** `tests/store/test_restores.py::test_a_trip_is_erased_by_either_id_that_it_was_sent_with`,
`test_an_erase_while_the_store_was_lost_is_not_undone_by_its_return` and
`test_an_erased_trip_whose_row_is_damaged_shapes_no_answer`. Its scripts pass on an installed build.
