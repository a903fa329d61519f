# 251. Rows were read by a header that was commented out after a byte-order mark, or with a word

**Status:** fixed

**Found by:** the independent test of the last store and model fixes

**How it showed.** Under a header that began with a byte-order mark and `#`, with `__` or with `REM`, road 20's
33 s was stored as road 33's 20 s.

**Cause.** The fix of bug 243 stopped at a byte-order mark, and took neither `_` nor a word for a mark.

**Fix.** A byte-order mark is skipped, `_` is punctuation, and any word is a mark if it stands before the name of
one of the last header's columns.

**Cost.** A further header that begins with `Trip id` or `_id`, under one with `id`, is refused (with `_id`, only if its
columns differ). A word before a column that the last header lacks is still read as part of its name.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_whatever_stands_before_a_header_may_comment_it_out` and the one
after it. Its script passes on an installed build.
