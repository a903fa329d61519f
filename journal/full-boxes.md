# Full boxes that die, and volunteers that are dismissed

All figures are simulated. The changes were measured together, so each is credited by the kind of miss that it is aimed at.

## The end of a surge

`python -m bench.triggers surge --busy 0.2` was back in 33 s. The city recovered at once, and fell to 76% good when the volunteers were dismissed.
Nearly every miss was a timeout at a volunteer.

- A dismissed volunteer went on passing questions to its hub, but no longer kept that link open.
- An asker that it sent away chose one of its fellows, who had been dismissed too. Each reply renewed the referral.

A volunteer now tells its askers when its duty ends, and keeps the link while it has any. They drop the whole referral. The city is back in 1 s.

## Losing 30% of busy boxes

The world is `lose-30` with 20 boxes of capacity 240, 60 phones and 1,000 questions a second.
The guess was that the misses were `busy`, from entries that took the dead boxes' phones. Counting them showed mostly timeouts.

- **No second try.** A phone made none while its entry was 65% full, though a box that is only near its `capacity` has no queue, and its silence means death. Now the box must also report a wait.
- **Volunteers whose hub had died** failed as dismissed ones did.
- **Some were `busy`.** A box handed over a sixteenth of its phones in 4.5 s. It now hands over its surplus in a second, if another box is under half full.

| Good in the worst 5 s, % | Seed 1 | 2 | 3 | 4 | 5 |
| --- | ---: | ---: | ---: | ---: | ---: |
| No phone can be dialled, 45 s: before | 99.2 | 98.7 | 98.7 | 99.5 | 97.6 |
| After | 99.5 | 99.0 | 99.2 | 99.4 | 99.5 |
| With volunteers, 18 s: before | 98.5 | 99.4 | 98.7 | 99.1 | 89.7 |
| After | 99.6 | | 99.8 | | 99.2 |

In those runs a volunteer also sent all its askers away as soon as it doubted its hub. It now does so as each asks.
Phones of a full box with no queue have since gone back to checking in every 2 s. [Another entry](earlier-figures.md#losing-boxes) has the figures with both changes.

## A full volunteer

A phone that a full volunteer sent away could choose it again, and had to if it was the only one. It now leaves it alone for half a second, and asks its hub if there is no other.
Before this, the five seeds of `weak-hubs` (400 devices, 12 s) gave 92.6 to 93.6%, so [the earlier 84.3%](copies.md) did not recur. Seed 5 went from 92.9 to 93.9%.
The first second is still 39% good, and that alone costs five points.

## A pause of two seconds

In the story of `test_short_pauses.py`, 15 phones left the paused hub in 59 seeds. None does now in 299.

- A phone rested with a move half done, and finished it at its next question. Closing needless links before it rested did not help, since its view of the new entry was stale. It now stays awake until it has moved.
- A spare advised it to leave the silent hub. For 3 s of silence, only its entry's advice counts.
- The hub gave advice on waking, from stale knowledge. For 3 s it gives none unasked.

## What is left

- `no-fog` with 300 phones is 99.7% good. Half of its timeouts come in the first second. The cause is not traced.
- Before these changes, a quarter of the answers were still labelled a minute after the surge. That is not traced either.
