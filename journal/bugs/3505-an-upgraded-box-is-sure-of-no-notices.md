# 3505. Part of the way through the upgrade, a box is sure that no road is closed

**Status:** fixed

**Found by:** an independent tester of the new notices

**How it showed.** Nine boxes of 0.9.0 closed 64 roads, and four were upgraded. One of those listed closed roads as open, with no zone unheard. An export uses the same list.

**Cause.** Its book was level with all the neighbours that it could pull from. The other notices were on boxes of the earlier protocol.

**Fix.** A box is not sure of its book while it has a link to a listed box of another protocol. Its replies were labelled then already.

**Cost.** During an upgrade the list counts every zone as unheard, and an export asks about each road.

**Test.** `test_both_halves_label_while_listed_hubs_speak_another_protocol` in `tests/deposits/test_wire.py`.
