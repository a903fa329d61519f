# The last assumptions of the label rule

With [the list](list.md) in place, 3,600 fresh random schedules still gave one missing label and six other
failures, and the rule still assumed things about the hubs. This entry has each, and what closed it.

## An asker's short outages

The only box was cut off for 5 s at a time, with gaps of 0.3 s. The asker, which was sending, caught each
gap. The expert beside it, which had backed off, caught none. A phone took any silence under 6 s as the
usual spacing of its probes, and the rule for hubs that flap saw nothing, since no hub was parted from another.

The model had missed it. It let any gap carry the offer to a home.

| Option | Verdict |
| --- | --- |
| Take silence over 4 s as unusual | Not built. Homes beside the agent are probed each 5 s, so probes would rise by two fifths, and each death of a home would label for 6 s. It would still miss cuts of 3 s. |
| The expert retries faster | Not built. No rate outruns a shorter gap, and it adds work in an outage. |
| Spells in which no home answers, with under 4 s between them, are one cut (chosen) | Sends nothing more. A single outage is judged as before. |

The model `Outages` now has it, and fails without the clause.

## One pair of hubs between two groups

On a list of over 128, a hub pinged a sample of the missing ones. The table has the time for a box to be
found again when it can reach just one other, which is no neighbour, and nearly a quarter of the boxes are
dead. Six such boxes each, simulated. The grace is 10 s.

| Boxes | A sample of 24 a second | Every missing hub each 3 s (chosen) |
| ---: | --- | --- |
| 130 | 4.0 to 9.1 s | 4.0 to 6.0 s |
| 400 | 6.4 to 39.4 s | 4.6 to 7.1 s |

Every pair must be tried by someone. The large side cannot do it, since dead boxes would cost it for good.
So a hub does it only while it has no supermajority, is not behind, and has had no ping answered for 3 s.
The price is up to 1,300 small packets a second from a box that is cut off from a city of 4,000. The other
option was to label everything in a city that lacks a quarter of its boxes.

## A box that has never met the others

Until the first phone is enrolled the authority forgets each list at once, or the first box alone would be
a list that must always have a quorum. So a first box that never reached the others had a supermajority of
its own, and new phones believed it.

Giving phones only the number of the oldest list in use would be safe. But a box that was enrolled last
and not yet switched on would then have left every answer labelled, since no running hub has its list. So a
phone carries the whole list, and hands it to a hub whose own is out of use.

## Others that the schedules found

| Seen | Cause | Change |
| --- | --- | --- |
| A stable period 87% good | A phone crossed to a side of only volunteers. Its latest roster had left them out as absent. | Rosters name every volunteer that is known. |
| Four hubs never settled. One schedule took over 13 minutes, and now takes about 3. | A seed that is a phone, or a volunteer that has stepped down, answers pings. Each hub called it every few seconds, and it took each for a home. | A hub leaves such a node alone for 130 s. |
| A box's answers missed for 30 s, among 260 of which half were dead | On a list of over 256, hubs do not tell their links, and any neighbour was taken to lead to the expert. So no shortcut was dialled. | Only a corner of the grid is taken to. |
| 17 to 28 wiped phones not ready in 5 s, at a twentieth of the speed | They called only the seeds, which were wiped and swamped too, and a hub that is behind ignored a phone that already had homes. | They call any hub that they have heard of (18 late), and ask as if homeless (none late). |
| A query visited a volunteer twice | An asker with another map retried after `busy`, and named that hub by an alias of its own map's zone. | It does not retry. |

## Labels after every hub has lost power

They last 296 s, against an aim of 140. Nothing was built, since no design reaches the aim.

- A resting phone checks in within 130 s. If it dies just before, its offer counts for two minutes more,
  and only the lost cut-off stood for it. Keepers could write each cut-off to disk before granting it.
- Even then, an idle expert takes up to 33 s to notice, and if it dies meanwhile its offer counts until
  about 160 s. Going lower needs more wakings of every expert's radio.

A write before each grant, all day, seemed too much for two minutes of labels after a city's blackout.

## A box that a phone has never heard of

Two schedules in a thousand missed a label in one way that cannot be closed. A phone is blocked from every
box that it knows, and a box is added meanwhile, which it could reach. Its offer then counts, but it has no
address for that box, and the box cannot call it. Hubs would have to label for as long as any phone may
have been away since the list grew. The schedules now count that way as blocked, and the README says so.

No design avoids that. The phone has no address for the new box, and its NAT drops what it has not asked for,
so no packet passes between it and any hub. Every hub therefore sees the same in two runs: one where the phone
learns a better answer during the cut, and one where it is switched off. The first needs a label, so both get
one, on every road, for as long as any phone that was enrolled before the box stays silent. Having a new box
call lost experts helps only those that can be dialled and were experts already.

## Too many volunteers when every box dies

With 16 boxes lost at once among 300 willing phones, about ten standbys stepped up together, and each filled
all 15 seats before they met. Waiting 4 s before recruiting only delayed that. Waiting 10 s to refill a seat,
or letting one hub recruit, left 30 to 59 hubs.

Now a standby waits 3 s more for each stronger one that answers its pings, up to 10 s, since that one may be
asleep. Every phone pings the three strongest, and calls them in order. Simulated, two seeds each, with 60
questions a second:

| | Speed | Most hubs | Hubs after 24 s | Answered after 16 s | After 24 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| All at once | 1 | 62, 81 | 34, 30 | 43, 23% | 57, 40% |
| In turn | 1 | 15, 15 | 15, 15 | 98, 99% | 100, 100% |
| All at once | 0.1 | 58, 60 | 30, 15 | 14, 34% | 43, 47% |
| In turn | 0.1 | 18, 17 | 15, 15 | 95, 93% | 100, 97% |

## A retired agent

A later sweep of 3,195 schedules missed one more label. A phone's agent was retired during a cut, and died as it
healed. The phone reached the other side, but [waited for that agent](coming-back.md), since no hub there
reported it missing: it was on their list no longer. A phone now takes another list number for another side.

The same sweep had one second visit, and five slow recoveries. [They have their own entry](restarts.md).
