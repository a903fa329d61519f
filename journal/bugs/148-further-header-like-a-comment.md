# 148. A further header that starts with `# ` was skipped

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** Two logs with such headers and another order of columns were joined, and road 20's 33 s was
published as 20 s for road 33.

**Cause.** Comments were dropped before further headers were looked for.

**Fix.** A line that names every required column is no comment.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_a_further_header_may_start_like_a_comment`.
Its script passes on an installed build.
