# 115. Erased trips came back with a longer export

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Six erased trips were stored and published again by the next import of their log.

**Cause.** Nothing that an erase left could tell a log's row from a new one.

**Fix.** Each erased row leaves a keyed hash in `erased-rows`, of its road's junctions and rough length, its moment, weather, seconds, mode and label.
`observe` and `ride` leave out a row that is not stored and has such a hash, and say how many. `--with-erased` stores them.
An erase of whole sources or of everything leaves none, so the documented way to correct a log still works. An app's own call stores a trip anew, as documented.

**What the hashes give away.** Nothing can be read from them, and an id or a source cannot be tested without the exact road, moment and seconds.
But whatever knows an erased row when it comes again also confirms a guess at it: the guesser need only import the guess. The 40-bit fingerprint
did so already, with one false match in 2^40 guesses for each erased trip. A search that large now has no false matches.

**Cost.** 8 bytes for each erased row, 16 if it has an id, and 2 for each second of a ride. Someone who erases a part of a log and wants it back needs the option.

**What failed.** Two earlier fixes were built, and both were undone.

1. `observe` left out each new row that had the fingerprint of an erased trip. A fingerprint records no clock and no id, so rows that
   were never erased were left out too (bug 230).
2. Each erased trip also left a 32-bit hash of its offset and id alone, which could confirm a guess at the id by itself.

The third at first kept nothing of a ride's legs, so `ride` brought them back. It then took them for rows, and the parts of a split road came back.
The independent test of these fixes showed both. A ride's leg now leaves a hash of its journey's name with each 4 s that it took.
Those show when a hole in a stored ride was, as its other legs do, and nothing of where.
With those alone, a trace that had grown, or that 0.7.0 had stored, came back under its new name. So a leg leaves both kinds.

On paper, 40 bits for the new hash would drop nine sound rows of ten million after an erase of one million. A digest of each imported file's
rows would show less, but knows nothing of a log that is sorted anew, or loses its oldest days.

Bugs 1460 to 1462 were found in this fix, and changed what a row leaves.

**What is left.** Rows that an earlier release erased have no hash. Nor is a row known again if both its road's id and its junctions have changed, or a ride whose fixes and roads both have.

**Test.** `tests/store/test_rows_like_erased_ones.py`, `tests/rides/test_commands.py`, and `tests/client/test_import_counts.py::test_erased_rows_are_stored_again_only_on_the_users_word`.
