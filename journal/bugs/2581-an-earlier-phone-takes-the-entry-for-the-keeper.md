# 2581. A phone of 0.8.0 takes an entry's repeats for one keeper's word

**Status:** open

**Found by:** a second reader of the repeats at entries

**How it showed.** An entry repeated one keeper's answer of 0.99. That keeper died before its fellows had the offer, and the entry then repeated another's 0.8. A phone that passes over `repeated_from` gave that no label.
The story blanks that field. It was not played with a real phone of 0.8.0, whose rule was read instead.

**Cause.** An asker labels an answer that is worse than one it has just had, unless the same keeper gives both. A repeat goes out in the entry's name, and 0.8.0 knows of no other. [Copies had that hole too](../repeats.md), but only under overload.

**Fix.** None. An entry could repeat only to askers that say that they read the field.

**Test.** Expected to fail in `tests/known/test_repeats.py`.
