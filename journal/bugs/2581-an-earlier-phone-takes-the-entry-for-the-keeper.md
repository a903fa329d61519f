# 2581. A phone of 0.8.0 takes an entry's repeats for one keeper's word

**Status:** fixed

**Found by:** a second reader of the repeats at entries

**How it showed.** An entry repeated one keeper's answer of 0.99. That keeper died before its fellows had the offer, and the entry then repeated another's 0.8. A phone that passes over `repeated_from` gave that no label.
The story blanks that field. It was not played with a real phone of 0.8.0, whose rule was read instead.

**Cause.** An asker labels an answer that is worse than one it has just had, unless the same keeper gives both. A repeat goes out in the entry's name, and 0.8.0 knows of no other. [Copies had that hole too](../repeats.md), but only under overload.

**Fix.** Phones are now of level 2, and an entry repeats nothing to one of level 1. So such a phone loads the keepers as it did under 0.8.0.

**Test.** `tests/deposits/test_repeated_labels.py`
