# 127. Labels never ended if the old authority signed a list while it was being replaced

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** `ca publish` was run on the old authority after its successor was made. After the last
step, hubs were still catching up on every zone six minutes later.

**Cause.** Hubs went back to the successor's list, whose number was lower. A zone waits for all hubs to reach
the number with which it began.

**Fix.** Whenever the old authority signs a list, its successor signs its own seats under a number that is no
lower.

**Cost.** None measured.

**What failed.** Giving the successor the old authority's new seats too: it must take nothing from an
authority whose key may have leaked.

**Test.** `tests/secure/test_succession.py::test_the_list_does_not_fall_back_at_the_last_step`.
Its script passes on an installed build.
