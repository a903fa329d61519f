# 86. A phone cannot find a box that was added or moved while it was cut off

**Status:** limit

**Found by:** the random schedules, and then the independent test under load

**How it showed.** On real processes 720 of 1,020 replies lacked their label after a box was added, and 708 of 972 after one moved. In each
story 40 of 40 do.

**Cause.** The phone is blocked from every address that it knows, and its NAT lets in no call from the box that it could reach. Its offer counts,
and no hub can hear of it.

**Fix.** [None exists](../label-holes.md#a-box-that-a-phone-has-never-heard-of) where the phone could not have been told. These cases, in which a
hub could have told it, are fixed.

| The phone missed the box because | Now |
| --- | --- |
| It put off asking after a cut ([bug 79](79-failing-schedules.md)) | It fetches a new roster at once. |
| A hub that is behind gives no advice, and a resting phone did not wait for any | Any hub gives its roster, and the phone waits for it. |
| A move did not change the roster's edition | The edition has a digest of the addresses. |
| It refused a roster that lacked over a quarter of the list, as while new boxes wait to be installed | It adds that roster's boxes to its own. |
| A hub with an older list, or an old address, replaced what it knew | It keeps those boxes, and both addresses. |
| It pinged a former home only at its old address | It pings the roster's too. |

An idle expert still hears of a box only at its next keep-alive, and a resting phone when it checks in. A phone that can be dialled is
not called by a new box. The digest has 16 bits, so one move in 65,536 goes unnoticed until the phone next asks for advice.

**Cost.** A move now costs each phone a roster, as a new box does. A merged roster may have 200 hubs to ping, and not 100.

**What failed.** Nothing.

**Test.** `tests/sim/test_rosters.py`. Its test of a former home, which fails without that fix, is for the last row. In `tests/known/test_missing_labels.py`, expected to fail:
`test_a_box_is_added_while_a_phone_is_blocked_from_all_the_others` and `test_a_box_moves_while_a_phone_is_blocked_from_all_the_others`.
They pass if the box is added before the cut, or keeps its address.

**With deposits.** An idle phone hears of a new box at its next check-in, within a minute, or on a list of up to 100 when its entry nudges it. What it deposited before is still served.

**A phone that can be dialled is called.** Entries give a new or moved box the addresses of such phones, and it nudges them (`tests/sim/test_stranded_phones.py`).
Entries nudge their own phones for a move too, on a list of any length ([bug 932](932-idle-phone-hears-late-of-a-move.md)).
