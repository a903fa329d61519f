# 88. A reader can name homes, join aliases, and time a trip from two answers

**Status:** limit

**Since 0.6.0.** No design within the contract removes these, for the reasons below. Naming exits adds about a point to the
joining of aliases ([turns](../turns.md)).

**Found by:** the readers in `bench/privacy`

**How it showed.** In the tests' small cases, a reader who is handed each rider's offers names 12.4% of homes,
where 0.6% is chance. One sweep links home to work for 4 of 200 riders who do not hide their ends. Two answers
one trip apart time that trip within 2% in 13.1% of cases, against 5.8% from one.

**Cause.** Routes are mostly the quickest, so they can be followed back from where they come into view. A
rider's pace and steadiness are alike in every zone. Rounding hides most of one trip's effect on an answer, and
not all.

**Fix.** None exists within the contract, which has every road over 1,000 m from a trip's ends on offer within
20 minutes.

For homes, take a junction from which three one-way roads of over 1,000 m lead out, with many other junctions
near it that lead to none of them. A rider who lives there drives on from each, and is the only one who does.
Every allowed rule offers all that follows the three roads, and they share only that junction. A reader names it
every time, from which questions have an answer at all, so no field, alias or delay matters. Offers for roads
that were not driven would be false answers. On real maps [seven other rules](../trip-ends.md) did no better
than the shipped one.

For aliases, the same offers form one chain of adjoining roads and hours, which joins the zones under any names.

For two answers, a wiped disk remembers nothing of what it published, so it may publish the same trips with one
changed. Change a quick road's trips to slow ones, one at a time. The answer must get from quick to slow, so at
some single trip it moves, and shows that trip to be slow. So no rule hides all of a trip. That does not show
that rounding hides as much as can be hidden: `bench.privacy.recovery` compares the rules that were tried.

**Cost.** None.

**What failed.** One lead was not followed: where two maps differ on the zones, a phone has aliases by both, and
the zones overlap. That may help to join them.

**Test.** The three in `tests/known/test_readers.py`, which are long and expected to fail.
