# 1803. After an erase of everything, a trip that an app sends again is stored

**Status:** fixed

**Found by:** [the second test of files and dates](../second-test-of-files.md)

**How it showed.** An app's six trips were erased with `--everything`, and sent again. All were stored. After any other kind of erase they are left out.

**Cause.** That erase removed every hash of a trip (1680).

**Fix.** Every erase also leaves one 64-bit hash for each trip that an app sent, and one for each ride that goes whole, in `erased-sends`. An erase of everything leaves those, and removes the rest as before.
A file's rows are not checked against them, so a log can still be imported anew. The hash is of the trip's source, id, time, seconds, weather and mode. Only a send with no id has its road in it.

**Cost.** The manual of 0.8.0 promised that no hash is left. Whoever has the data folder can now confirm an exact guess at an erased send, and count them. With an id, that says nothing of where it was.
It takes 8 bytes a trip, and the erase now reads the store once, with everything withheld: 1.1 s of processor time for 100,000 trips. An app that reloads its history on purpose must give `if_erased: "store"`, and a ride `with_erased`, as after any other erase.

**What failed.** On paper only. A horizon in time needs no hash, but drops trips that were never erased. Keeping the usual hashes takes 16 for each trip, and all have its place in them.
Leaving the road out of every hash would drop a counter's equal row on another road.

**What is left.** The hashes are written before the store is deleted, or on a full disk just after. If the disk refuses both, or the store cannot be read, the erase goes ahead without them.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_nor_is_one_stored_after_an_erase_of_everything`, and the two after it.
