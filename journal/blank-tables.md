# Blank tables, and handing a zone over

## The problem

0.7.0 let a table count as sound, without ever having been whole, in four ways. Independent tests revived an erase through each.
It also deleted a zone 20 s after losing it. The model check covered none of those steps. The common mistake was to take
"I know of no receipt" for "there was none".

## The rule

A table that has been whole is *sound*. Any other is at most *blank*: from some list on, its disk has lost nothing that it confirmed.
A receipt is on half of its list's keepers, so over half of them, blank, hold every receipt of that list. What remains is to know where to
begin: at the network's first record, at the operator's word, or where over half of some list's keepers were sound to its end.
[The protocol](../docs/protocol.md#whole-tables) lists the cases, and `spec/pasts.py` searches them.

That rests on two things. A hub never deletes what it confirmed until whole keepers have it. And a list tells truly who kept a zone earlier.

## What was tried

| Option | Result |
| --- | --- |
| Former keepers stay keepers, and entries await them | Rejected on paper. An entry must know who still holds a zone before it has heard them, and receipts would depend on that. |
| One former keeper is enough, if its spell outlasts the new list's settling | Built first. With 0.2 s added between boxes as the list doubled twice, spells ended, and 5 of 16 boxes kept zones that never became whole. |
| Over half of the former keepers, sound to the end | Chosen. It is a fact about disks, so it outlasts spells and restarts. |
| Sound and blank tables never add up | Two old keepers and two new ones were stuck after any restart during growth. |
| They always add up | The model check revives an erase with one reinstalled box. |
| They add up in a handover, with one to spare, or if they are all of the keepers | Chosen. |

The first design's whole rule was this, in `Standing`. Its `covered` passed from table to table, and served as a beginning.

```python
def hand_over(self, hearing, now):
    spell, number = self._left  # the spell in which it was whole, and the list that took the zone
    if spell.lasts(now) and hearing.lists.settled >= number:
        self.covered = max(self.covered, number)
```

A box's belief that it is new is the one fallible claim. So boxes remember the first disk that they met in each other, and a box that is
told of another counts as wiped. What that leaves is [bug 801](bugs/801-reinstalled-boxes-look-new.md).

## Tests

`tests/deposits/test_operators_steps.py` takes ten random steps, and checks every table after each. On 0.7.0, 8 of its 24 seeds fail.
Its orders of harmless steps all pass there, since its tables are small. A story with 12,000 answers over slow links shows that loss instead.

## The cost in labels

| Labelled | 0.7.0 | Now |
| --- | ---: | ---: |
| Restarting 8 boxes in batches (`bench.rollout restart --boxes 8 --phones 40 --rate 10`, one run) | 0.1% | 0.1% |
| A new edition (the same, with `map --together 5`) | 0.0% | 0.0% |
| Replacing every keeper of a zone, by the rule | A lease | 130 s, or as long as the handover takes |
| A new register, by the rule | 130 s | A lease, or until `ca lost` |
| The best deposit lapses, by the rule | None | 130 s |
