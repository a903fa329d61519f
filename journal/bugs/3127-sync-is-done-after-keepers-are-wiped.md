# 3127. `sync` is `done` just after the keepers have lost everything

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `load/sync_is_done_though_keepers_lost_all`

**How it showed.** A run within 10 s of a zone's keepers coming back wiped was `done`, and asked to run in a day. None of 25 questions was answered.

**Cause.** Any view counted as word that the keepers had everything. But a keeper said that it was troubled only after 10 s, and a hub that had just started named no zone as needy.

**Fix.** A box that has lost its disk says so at once. A view says when its hub may be holding needy zones back: just after its start, with no quorum, or under strain while some box is troubled. Such a view does not end a run.

**Cost.** A run takes about 2 s longer just after its entry has started. With a strained entry and a troubled box it asks to run again in 15 minutes.

**What failed.** To say so only while the box lacked its past failed among nine boxes, since that ends before its tables are whole. To deposit again whenever keepers are unsure was not built: it would do so at every restart.

**Test.** `test_a_run_just_after_its_keepers_were_wiped_rests_only_with_its_deposit_back` in `tests/deposits/test_short_runs.py`.
