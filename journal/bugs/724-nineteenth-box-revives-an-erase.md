# 724. A list that shrank to four keepers let three old disks revive an erase

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Three of six keepers missed an erase. With 19 boxes left, a wiped fourth took them for a majority.

**Cause.** Only its own lost disk had known that there were six.

**Fix.** A sound table says of how many it is one, and the highest counts.

**Cost.** None known.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_three_old_disks_of_six_are_too_few_though_the_list_has_shrunk_to_four_keepers`.
