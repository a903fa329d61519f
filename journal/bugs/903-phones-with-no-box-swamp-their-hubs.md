# 903. With no box, a thousand phones swamp their hubs

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** `no-fog` on 1,000 processes had 46% good answers and 8,179 late receipts, where 0.6.0 had 99.8%.

**Cause.** When one of a phone's eight homes turned steady, it checked in with all the others, though it was already
waiting for their replies. Late hubs then drew [repeats](904-crowd-livelocks-slow-boxes.md).

**Fix.** It leaves out the homes that it has just asked. Among 150 simulated phones the check-ins after `init` fell from
3,945 to 1,081. The simulator did not collapse even without the fix, with hubs at 4.5% of a core, so only real processes
can show that this was all.

**Test.** `test_phones_check_in_about_once_with_each_home_when_their_hubs_turn_steady` in
`tests/deposits/test_pacing.py`.

**That did not mend it.** On 1,000 real processes, `python -m bench.targets no-fog --seed 8301 --seconds 15` then gave 47.6% good answers in one run, where 0.7.0 gave 46%.
It had 2,399 late receipts and 4 missing labels, and the phones took 22 cores. So the check-ins were not the whole cause, and the rest is not traced.
No test shows it, since the simulator does not.
