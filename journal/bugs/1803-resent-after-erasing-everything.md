# 1803. After an erase of everything, a trip that an app sends again is stored

**Status:** fixed

**Found by:** [the second test of files and dates](../second-test-of-files.md)

**How it showed.** An app's six trips were erased with `--everything`, and sent again. All were stored. After any other kind of erase they are left out.

**Cause.** That erase removed every hash of a trip (1680).

**Fix.** Every erase also leaves one 64-bit hash for each trip that an app sent, and one for each ride that goes whole, in `erased-sends`. An erase of everything keeps those for a week, and removes the rest as before.
A file's rows are not checked against them, so a log can still be imported anew. The hash is of the trip's source, id, time, seconds, weather and mode. Only a send with no id has its road in it.

**Cost.** The manual of 0.8.0 promised that no hash is left. That is now true only after a week, as told below.
It takes 8 bytes a trip, and the erase now reads the store once, with everything withheld: 1.1 s of processor time for 100,000 trips. An app that reloads its history on purpose must give `if_erased: "store"`, and a ride `with_erased`, as after any other erase.

**What failed.** On paper only. A horizon in time needs no hash, but drops trips that were never erased. Keeping the usual hashes takes 16 for each trip, and all have its place in them.
Leaving the road out of every hash would drop a counter's equal row on another road.

**What is left.** The hashes are written before the store is deleted, or on a full disk just after. If the disk refuses both, or the store cannot be read, the erase goes ahead without them.

**A second reader's verdict.** As first built the hashes stayed for good, and the manual said only that a thief could test exact guesses. But the key lies beside them, and guesses are few.

| The trip was sent | A thief must guess | And learns |
| --- | --- | --- |
| With no id | Its road, start and seconds: 26 million for one road and day, in whole seconds up to 300. Each next leg takes a few hundred more. | Whole journeys |
| With an id that can be guessed, such as a counter | The same, but for the road | When each leg began, and how long it took |
| With a random id | The id | Only how many there were |
| As a ride with no id | Every fix | The same |

These are counts, and no such search was run. No rule that knows a trip by its content can hide it, since a thief can run the same rule. Shorter hashes do not help, because a journey's legs confirm each other.
A hash of the id alone would hide the rest, but would drop the new trips of an app that begins its ids anew, and does nothing for trips with no id.

**So the hashes are kept for a week.** The erase names their file by its date, and the first midnight or start after seven days empties it. From then on that date alone leaves out what an app sends from it or before.
A retry never brings a trip back, and nothing is left but the date. The cost is that a trip from before the erase, first sent over a week after it, is left out too. The reply says so, and `if_erased` overrides it.

**Test.** `tests/store/test_rows_like_erased_ones.py::test_nor_is_one_stored_after_an_erase_of_everything`, and the four after it.
