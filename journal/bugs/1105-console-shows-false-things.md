# 1105. The console showed eight false things

**Status:** fixed

**Found by:** the independent tests of 0.7.0, with no script

**How it showed.** Each had a cause of its own.

| It showed | Because |
| --- | --- |
| Hub load near zero after a time unwatched | The first load was averaged over that time. |
| A plot upside down in a window of 960 by 800 | Its note left it less height than its margins. |
| A route that was "degraded" with no reason | The legs' reasons were left out. |
| That a hub marks a refusal degraded | Any reason was worded as a label. |
| Links across a partition | Devices list links that they have yet to find dead. |
| That dead keepers answer | The banner did not count hubs. |
| "The city is not replying" for an overlong segment | The server's 413 was not JSON. |
| A road of 22 m as "0.0 km" | There was one unit. |

**Fix.** Each cause is removed.

**Cost.** In a low, narrow window the plots have no notes.

**Test.** Six tests in `tests/console/test_console.py`, from `test_time_that_nobody_watched_is_no_part_of_a_hubs_load`, and `tests/client/test_printed_replies.py`
