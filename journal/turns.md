# A route uses the times of its own turn

## The problem

A road took 40 s straight on, and 100 s for those who queued to turn. Three riders turned and two did not, so the straight route came to 183 s for 120, with no label.

## The exit in the key, or in the estimate

On `rush-hour`'s history (1,000 devices, seed 53), where 88% of observations have an exit. An offer is three observations of one device under one key.

| | Exit in the estimate | Exit in the key |
| --- | --- | --- |
| Offers | 125,863 | 131,320 (+4%) |
| Rows in the keepers' tables | 48,554 | 58,987 (+21%) |
| Offers lost, as no exit has three observations | 0 | 2,284 (1.8%) |
| Rows with a sole expert | 58% | 64% |

These commuters hardly vary their routes, so real riders would lose more. In the estimate, exits and `jam` take it from 58 to 65 bytes, and 0.5% of estimates have a turn with figures of its own.

## Privacy

An exit is named only from three trips, and one into a withheld road looks like no exit. It has figures of its own only against three other trips, or the whole less that turn would show
the one or two left. Those figures use the turn's oldest trips up to a multiple of three, since a step of the context may bring it just one.

[The reader of single trips](sketch.md#what-a-device-publishes) was given two answers a step apart, where the step had one trip by the slow turn. It timed that trip within 2%:

| Trips before, straight and turning | 3, 3 | 6, 3 | 12, 6 | 4, 5 |
| --- | --- | --- | --- | --- |
| From the figures of all trips | 9.8% | 8.1% | 8.3% | 7.8% |
| With each turn's too | 8.5% | 8.4% | 7.1% | 9.3% |

An exit also points into the next zone. `python -m bench.privacy.linking --cities 6` links 2.9% of riders from home to work without exits, and 4.1% with each answer's. If riders are all alike, it is 1.9 and 2.4%.

## What failed

Experts who named no exit were first kept only within 20% of those who took the turn. One rider who had met four green lights then displaced a box that had timed 600 cars, and a
route came to 214 s for 343. The model's own tests missed it, and a script on real nodes found it. Such an expert now stays unless the turn's trips are enough to contradict it, given its stops: 339 s.

## Limits

A keeper that holds only six offers may have none of a rare turn. The route is then labelled, and has the other turn's time. A rider whose exit is hidden counts as one who names none.

## The rules for exits in 0.7.0

A device names an exit once three trips have taken it, up to seven exits, and never one into a road that it withholds. The exit has figures
of its own if its trips differ from three or more others by 15% and two standard errors. Those move with every third trip that takes it.

| For a route's leg, if | The consensus is of |
| --- | --- |
| Some experts took its turn | Those, any who name no exit unless their mean time is 2.7 standard errors away, and any others within 20% and two standard errors |
| None did, but some name no exit | Those, and any others as near to them |
| All who were heard went another way | All, with `other_turn`. The route is `degraded`. |

A single question, a route's last leg, and a road that a route leaves by two ways are pooled over all turns.
