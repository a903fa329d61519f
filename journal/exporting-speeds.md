# Exporting speeds

## The problem

An operator's routing engine wants a speed for each pair of OpenStreetMap nodes. The network answers one segment at a
time, with a median, and has no central copy by design.

## What was chosen

| Choice | The alternative, and its fault |
| --- | --- |
| The node asks ordinary questions, 64 at a time. | Keepers hand over their tables. That is quicker, but is a new message that gives any hub a zone in bulk, and a second path for labels and pools. |
| It is a call of its own, for the owner's token. | The command asks by itself. The token would then be checked only by the caller. |
| It asks as a stranger would. | Asking as the owner adds that device's withheld roads to a central file. |
| The map keeps each point's node id. | The command reads the extract again. That spares phones some bytes, but needs pyosmium and the right extract on a box. |
| The mean: the moving time's, plus the share of waits. | Medians of legs add up to less than a route takes. |
| Whole km/h. | A decimal place, which OSRM 26.10 read. OSRM 5.13 refuses the whole file for it, by a report in its tracker. Rounding costs up to 2% at 25 km/h, and 10% for walkers. |

Only the last alternative was built.

## Measured

On the demo of 40 devices over Leipzig's 36,864 segments for cars, with city links, an export took 5.5 s from a box and
46 s from a phone. Both had the same count: 966 segments in 3,243 lines.

`osrm-customize` 26.10 loaded every line and used 3,222. On 100 random routes, 2,186 steps were in the file. OSRM's
duration matched the exported speed on all of them, to within its tenth of a second and 0.5%.

## Weights

OSRM's updater has three cases. With three columns, a road's weight becomes its time, so the profile's penalties go, and a profile that weighs by distance gets other units.
With an empty fourth, the weight stays. With a number there, it is the length over that number. Only the profile knows the number that would keep a penalty and follow the traffic too.
So the default is the empty column, which changes times and no route, and `--reweigh` gives three. This is from OSRM's source, and was not run.
