# 3194. At a fortnight's midnight, questions about popular roads stall every keeper

**Status:** fixed

**Found by:** an independent tester, with `stress/midnight_on_popular_roads_stalls_keepers`

**How it showed.** For 5 to 8 s replies were late, after up to 1.4 s of processor time.

**Cause.** While any record of the table was due, each question unpacked every deposit of its road, with its midnights. So did questions while any alias was waiting.

**Fix.** Only the row's front is ranked ahead of its records. A midnight takes no deposit out of its row, and the others are sifted again at leisure.

**Cost.** Until then a rider outside the front, whom the midnight has made the surest, is not ranked.

**Test.** `test_a_question_at_midnight_reads_only_the_front` in `tests/deposits/test_growth.py`.
