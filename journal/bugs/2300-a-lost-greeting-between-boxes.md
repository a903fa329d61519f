# 2300. Two boxes were long without a link when one's greeting was lost

**Status:** fixed

**Found by:** the random schedules

**How it showed.** In 21481 one of two boxes lost 60% of its packets for 11 s, and two receipts were late.

**Cause.** The lossy box dialled anew, and its greeting on the new link was lost. The other box's greeting had been acknowledged, so that box ignored the heartbeats and had nothing to say.
It therefore seemed dead, and the resends backed off. It sent no heartbeat for 6 s.

**Fix.** A box repeats its greeting with each heartbeat, if that is still unacknowledged after a second. One of two boxes was restarted under such loss, on 200 seeds.
Only one end had the link for 112 s in all before, and for 86 s after. The longest time hardly changed, from 4.4 to 4.2 s.

**Cost.** One greeting for each heartbeat on such a link. A box that is behind sends none.

**Test.** `tests/deposits/test_heavy_loss.py::test_a_box_repeats_its_lost_greeting_with_each_heartbeat`.
