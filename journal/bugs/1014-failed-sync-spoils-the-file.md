# 1014. Syncs that began to fail within a write spoiled a box's whole file

**Status:** fixed

**Found by:** the third independent test of the operator's tools

**How it showed.** At the next start it was taken for a copy.

**Cause.** The note already named the new frame, and the retry cut that frame off.

**Fix.** A frame that the note names stays.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/deposits/test_shelf.py::test_a_write_that_fails_after_its_note_and_then_again_spoils_nothing`.
