# What restarts and pauses left behind

About one fresh [schedule](schedules.md) in 500 still failed, and each change to routing moved the failures to
other seeds. Nearly all were among the tenth with over 100 boxes: of 3,951 with up to 60, one failed. They
came down to a few causes.

## A second visit

An expert restarted 50 ms after a crash, and got the resend of an ask that it had already answered. A node
remembers the queries that it has seen only in memory.

| Option | Verdict |
| --- | --- |
| Write each query's id to disk first | Not built. A write on the path of every answer. |
| Never resend over a newer link | Not built. A keeper does not know the age of a home's link, and after a home's death every link is new. |
| Name the expert's incarnation in the ask | Not built. It does not cover a home that restarts, and a restarted expert could not be asked until its offers had arrived. |
| Refuse all asks for 3 s after a start | Not built. Each restart would lose 3 s of answers. |
| A resend says how old its first copy is, and a node that may have started since refuses it (chosen) | TCP's quiet time, for resends only. It costs a few bytes, and the resends of a node's first second. |

It assumes that no copy is on its way for a second longer than another, and that the first is not overtaken by
both a resend and a restart.

## A query that wandered

On a list of over 128, after some boxes had paused, a tenth of the questions could end at their hop limit, on
paths of eight boxes. A keeper that must label scores 0.7, and a hub that leads to another keeper scored 0.8,
whatever that keeper was like. Where all four had to label, each hub preferred a detour.

A way now inherits the doubt about the keeper at its end. That cannot cover what only a neighbour knows, such as
load or loss, so a query with four hops left also goes to a keeper if it can. Either mends the schedules.

## An expert that died with its agent

Nobody reported the loss, so the dead run stayed present for three minutes, and led its row half the time.
Asks went to homes that it had left, and the query then counted the device as visited.

Incarnations are random, so they have no order. A counter on disk would go back with restored files. Taking the
run that a keeper met last fails for a keeper that catches up, since the dead run arrives second. So a keeper
passes over an offer if the same device's equal one has been reported since.

## Smaller ones

| Seen | Cause | Change |
| --- | --- | --- |
| A side of twelve phones had no hub for four minutes | Its volunteers had just retired, and the roster still named them. Each took the others' answers to pings for busy hubs, and waited. | A node that says on its link that it is no hub does not count. Retired volunteers step up after the standbys. |
| Poor answers for 30 s from a keeper that had restarted in under 3 s | Far agents never saw it absent, and its fellows, being unsure too, handed nothing over. | For its first 30 s it is given each zone once by any older keeper. That makes it no surer than the giver. |
| `expert_lost` after a keeper's pause | The expert had left it meanwhile, and the keeper spent three tries on the dead link. | A quiet link is not used if the expert's report leaves it out. |
| No phone stepped up when all boxes died | Advice had come to last half an hour, and with it a roster from before any standby was named. A mutation that went unnoticed showed it. | The first eight standbys each make a new edition of the roster. |
| Missing labels for 12 s or more after a phone's cut had healed | It had stepped up alone. A new hub is taken to have a supermajority for a moment, so it dropped its roster, and then pinged only its seeds. | It keeps the roster until it has the addresses of a supermajority. |
| A missing label, by a box that was only asked as an expert | The box had lately been on another side, and had no answer. On a path that looks like a relay, whose past counts. | Such an answer is labelled, unless that box gave it. |
| A volunteer visited twice | An asker with another map tried a second side, and named the volunteer by an alias that no hub knew. | It tries a second side only from a fog box to a fog box. |
| A stable period 89.7% near the best | A volunteer that had been cut off was not asked by way of a third hub, since that hub might know a rival in its seat. | The ask names it, and that hub checks the name. |
| Missing labels after two boxes were cut off in turn | A relieved agent turned out to be on another side, and was made an agent again without the changes that it had missed. Its reports had the latest version, and replaced the newer offer. | It begins again, like any new agent. |
| One expert was lost to a keeper for good, after half the boxes died | The queries came by the only hub between the two, and the ask could not go back that way. | The keeper dials a shortcut. |
| A path named a hub that never had the query | A phone that asked a second side kept the first side's interim reply. | An interim reply ends with its way. |

## Needless resends

Between boxes a query was resent after 31 ms, which 83% of them took, since the keeper was asking a phone. The
quick resend also finds a dead hub, but that helps only other queries on the link. So a query that is alone on
a link between boxes, with no recent loss, waits 90 ms more. A cold question among 200 hubs fell from 20.1 to
17.7 packets. Phones' resends are nearly as often needless, and stay: their links do lose packets, and a later
resend would leave no time for the answer.

## What the sweeps gave

Routing was changing meanwhile, so each row is another build. A failure that breaks no promise is a good
share under 97% at the end, a start not ready in 5 s, or a warning.

| Schedules | Seeds | Broke a promise | Other failures |
| ---: | --- | --- | ---: |
| 3,951 | Fresh, up to 60 boxes | None | 1 |
| 1,681 | Fresh | A poor stable period | 1 |
| 1,892 | Fresh | None | 0 |
| 1,184 | Fresh | Two missing labels | 0 |
| 5,008 | From 20000 | Two second visits, and a poor stable period | 3 |
| 5,002 | From 20000 | A missing label | 4 |
| 3,408 | From 21600, with all those fixed | None | 2 |

The last row's seeds had twice been used to find faults, so it is no fresh sample. The rows before it broke a
promise in 7 of 18,718, and other seeds may well find more.

## Left as it is

- **22157.** All four boxes are wiped. An idle expert seems to notice only at its next keep-alive, and the end is 92% good.
- **23559, 82639.** Over a hundred boxes are wiped together at a twentieth of the speed, and some devices take
  over 5 s to be ready.
- **101687.** Wiped phones reach only a seed that was wiped with them, until 0.1 s before they must be ready.
- **20912, 22679.** About half of over a hundred slow boxes die, and the end was 96% good. Several misses got no
  reply, probably from phones whose first question since then met a dead home. Later builds may pass these by luck.
