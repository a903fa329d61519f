# Copies of hot zones

## The problem

A zone has only a few keepers, however many riders ask about it. In `weak-hubs` all the boxes together can serve under half of the questions.
[Deputies](deputies.md) met that by copying a hub's table to strong phones. A table now holds riders' deposits, which no phone may have.

## The design

A copy is the keeper's *ready replies*, not its records. [Overload](../docs/overload.md#copies) has the rules.

- Its holder learns only what any asker could.
- Ranking, pooling and labels stay in one place.
- It is only in memory and lapses in 3 s, so an erase needs no receipt from its holder.

Hubs borrowed copies too, until [repeats](repeats.md) replaced that.

## Figures

Simulated, with 400 devices, on the same five worlds for both. Each cell is the median, then the worst.
`weak-hubs` ran for 12 s, and `stadium` for 20 s at 3,000 questions a second.

| Good share | 0.6.0 | With copies | Aim |
| --- | ---: | ---: | ---: |
| `weak-hubs` | 87.6%, 84.3% | 92.1%, 84.3% | 98% |
| Its first 5 s | 71.9%, 65.2% | 82.9%, 76.3% | 90% |
| `stadium` | 99.6%, 96.3% | 100%, 100% | |

Both aims are missed. The surge comes all at once, and the first two seconds are about 37% and 80% good while volunteers are appointed, filled and dialled.
In `stadium` no device passes a quarter of its capacity, so the gain there comes from deposits.

On the worst seed 0.6.0 is better, with 89.1%. One keeper found a single volunteer, which refused half of what it was asked until the end.
Phones do not go back to the hubs from a full volunteer, so no other keeper saw a need. That is not mended.

## What went wrong

- **The first build was worse than deputies:** 83% against 88% on one seed. It sent each zone whole, so the last zone's hottest roads waited behind
  the first zone's coldest. Contexts with many experts now go first in every zone. The first 5 s rose from 64% to 79%.
- **The lab's own needs made copies about five times larger.** The checker must know whose opinions were pooled, and those were sent as whole answers.
  They are now a name and a version, and only in the lab.
- **One of these runs had a missing label,** and not from a copy. A box that knew a road refused a question as busy, and so was put on its path.
  The next keeper passed over that box's offer, and said `unknown`. Such an offer now counts toward the label.
