# 3195. Stopped live experts hide a running one for minutes

**Status:** fixed

**Found by:** an independent tester, with `stress/dead_experts_hide_a_running_one`

**How it showed.** After 45 live phones had stopped, every question was refused, though a less confident phone ran.

**Cause.** A keeper ranked only the 32 most confident live offers and those that would be pooled, whether or not they answered.

**Fix.** It ranks, and chooses whose opinions it needs, both with and without the experts that are lost. One to which no link or home leads counts as lost too. All 100 questions now get the running phone's answer.

**Cost.** A zone's ready replies are made anew whenever one of its live experts is lost or returns.

**What failed.** Counting only missed asks did nothing in a network of one box, where a stopped phone has no home to be asked at.

**Test.** `test_stopped_live_experts_take_nobodys_place` in `tests/deposits/test_growth.py`.
