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

**Fix.** None exists within today's contract, and what follows is the proof. The contract has every road over 1,000 m from a trip's ends on offer within
2 hours at most. It lets a phone hide either the legs or the whole roads within that distance, and the proof holds for both. Only a contract that allows
coarser answers could change that.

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

**What failed.** Each reader had a further attempt, and none is kept.

*Homes.* The secret stop was drawn in proportion to how many junctions have their quickest way through it, with every quickest route handed to the phone.
With no network, on seeds 211 to 214, the three readers named 3.0, 4.1 and 8.9% of homes, in place of 4.0, 6.7 and 10.8%. That is still five to fifteen times chance,
against readers with no clue fitted to the new rule, and it cost 0.8 points of the answers. The stop would also move with each new map and destination, and every move shows more.

*Aliases.* Each zone's steps had a secret size of 3 to 6 trips, drawn anew for each step. With 6 boxes on seeds 51 to 54, polling linked 4.2% of riders in 3 days and 7.3% in 20,
in place of 6.8 and 13.2%. One sweep still linked 4.2%. But up to five trips then wait, where three are due on offer in 2 s, and the figures depend on how the trips were batched.
A like rule in the model failed six of its tests, among them both in `tests/model/test_order.py` that hold it to that. It would need an exception to the contract.

*Two answers.* After three trips with a spread of 0.2, the reader times one from the first answer alone in 6% of cases:

| Rule | With one more trip | With one swapped | Error at a spread of 0.2 | At 0.05 |
| --- | --- | --- | --- | --- |
| **As shipped** | 13.3% | 15.0% | 10.6% | 3.1% |
| Grids twice as wide | 10.5% | 13.3% | 11.1% | 3.6% |
| Four times | 11.3% | 10.6% | 11.1% | 4.3% |
| One deviation for all roads | 8.2% | 8.0% | 10.8% | 5.7% |
| Only multiples of three trips | 5.8% | 15.0% | 10.9% | 3.2% |

Each makes answers worse, and none brings both cases down to chance.

One lead was not followed: where two maps differ on the zones, a phone has aliases by both, and
the zones overlap. That may help to join them.

**Second reader.** The cases for homes and aliases hold. Both use only which roads must be on offer, and leaving out an end's legs changes nothing beyond 1,000 m.
They show that no rule keeps the promise on every map, and not that 12.4% is the least on a real one. The case for two answers shows only that some trip moves an answer.
That a trip can be timed within 2% rests on the attempts above, and has no proof. The list of limits claims no more than that.

**Test.** The three in `tests/known/test_readers.py`, which are long and expected to fail.
