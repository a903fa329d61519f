# 114. A past holiday moved two answers by one trip

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** The weekday answer went from 74.8 to 60.6 s and the weekend's from 45.4 to 54.3 s, which gave
away one trip and its date.

**Cause.** A new calendar learned every context again, with no test for a whole step.

**Fix.** A context that would move by less than a step keeps its cell. An erase on that road learns all its
contexts again. The cell goes with its road through later maps. While a map lacks the road, the store keeps its cells
aside, to compare with when it returns, and an erase on the road drops them. If the release changes too, the cell to
keep is learned by the old calendar first.

**Cost.** Up to a step's trips stay under the old kind of day. A context left with under three trips is
withdrawn. A start with a new calendar and a new map learns every trip twice. Lost roads' cells take the room on the
disk that they had before.

**What failed.** Nothing. A kept cell is still replaced when it cannot be trusted or its trips change: after damage
to the stored model, under a release with other rules, or when a leg on its road gets another hour or date.

**Test.** `tests/store/test_past_holidays.py`, and the three tests of a past holiday in
`tests/store/test_durability.py`.
