# 3201. Well boxes label because another box was wiped, or came and went

**Status:** fixed

**Found by:** an independent run of 4,000 boxes with everyday faults, in which labels rose to 90% of answers. It was traced in the simulator, with `upkeep/labels`.

**Cause.** There were four.

| Cause | Now |
| --- | --- |
| A wiped box swept every zone of the city with empty records. | A box does not sweep on a new key's first run, since the old key's revocation takes its offers. |
| A slow box's sweep became overdue, so keepers awaited it. | A box's empty records are never overdue. They hide no offer. |
| Keepers took an awaited backlog for lost whenever any box left or started, and then labelled for 130 s. | It is lost only with [an entry that has a backlog](../bounded-marks.md). |
| On a slow link, the sweep's batches took so long that the box passed over its well keepers. That ended the spells of all 11 in the test that found it. | A sweep passes no keeper over. |

**Cost.** A restored box's sweep has no receipt while a keeper is heard and yet takes nothing in.

**Not shown.** The run of 4,000 boxes has not been repeated. A slow box with large records of its own can still pass over well keepers.

**Test.** `tests/scale/test_one_boxs_trouble.py`, and `test_a_backlog_is_not_lost_with_a_box_that_is_not_its_entry` in `tests/deposits/test_backlogs.py`.
