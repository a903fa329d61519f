# 3582. While wiped keepers wait for the operator, short runs of a phone are never done

**Status:** open

**Found by:** an independent tester, with `phones/short_syncs_after_keepers_are_wiped`

**How it showed.** All three boxes lose their disks. A phone with 400 zones is launched for each `sync` of 5 s at 256 kbit/s. All its answers are served after the second run, yet each of twelve sends 170 KB and is not `done`.

**Cause.** A zone with no whole table in reach is *needy*, and a phone gives its record again at each start and every 55 s. It cannot tell such keepers from those of a new side, which may lack the record. If that takes longer than the budget, no run ends.

**What failed.** A start was made to skip needy zones that it had sent, with a receipt, within 55 s. In the simulator, with 62 zones and runs of 4 s, the fifth run was then done if they came back to back.
With the 15 minutes between them that a phone allows, none of eight was. So that would pass the script and help no rider, and it was not shipped.

**What may mend it.** A phone could remember which keepers' disks gave each receipt, and skip those. That needs more in each receipt, and was not built.

**What ends it.** The operator gives the zones up with `ca lost` ([3581](3581-short-runs-start-over-after-a-loss.md)).

**Test.** Expected to fail: `test_short_runs_end_while_wiped_keepers_wait_for_the_operator` in `tests/deposits/test_narrow_links.py`.
