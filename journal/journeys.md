# Journeys with gaps, and journeys under way

## The problem

A phone took every break in a chain of legs for the end of one trip and the start of another. A GPS
loses a leg now and then, as under a bridge, and each loss withheld about a kilometre for good. On real
nodes, four riders with 16 whole rides over 100 roads shared 83 to 87 of them. After three rides that
each lost one leg they shared 49 to 51.

The hold-back had the opposite fault. It could not tell a long jam from the end of a journey that was
sent leg by leg, and [no rule could](bugs/README.md) (47).

## Gaps

| Option | Verdict |
| --- | --- |
| Legs with one `journey` name are one journey, and nothing else changes | Not built. Logs that 0.6.0 read may have a column of that name which says "commute" on every row, or numbers the rows. Either would have left the rider's home on offer. Stored rows have no name, so their kilometres would stay withheld. |
| Let an end lapse once later rides pass through it | Not built. A rider who lives on their own way to somewhere else would lose the cover. |
| **Cross a gap if the rider can have been moving throughout** | Chosen. It is the definition that an end already had, a stop of 5 minutes, now applied whether or not the roads join. |

With no name, only a gap of under 5 minutes is crossed, and only between runs of two or more legs, so a
sensor's scattered rows do not become a journey. A name adds what the phone cannot see: the gap may be as long
as it would take at walking pace, single legs count, and a change of name is an end however short the stop.

The same four riders, still with no names, now share as many roads after the three rides as before: 85, 95, 87 and 83.
`bench.privacy.homes --seed 211` gave the same figures before and after this change: 84.9% answered, and 3.6, 6.3 and
10.9% of homes named. Its cities lose no legs, so that shows only that no real end was mistaken for a gap there.

The first version also crossed the hole that an erase leaves, so the edges of what was shared gave the erased area exactly. An independent
test found that. An erase knows that it made the hole, so it now notes the legs round it as ends.

A narrow gap is now judged by the rider's own pace: see [one definition of a journey](one-journey.md).

What is left: legs that all carry the time of departure have no order, so a gap among them still makes two ends.

## Under way

A name alone cannot hold a journey back, since the promise is that it is on offer 20 minutes after its
end, and nothing says that the end has not come. So the app marks each leg but the last `ongoing`. We
marked the unfinished legs and not the last one, so that an app which knows nothing of the field behaves as before.

An app often learns that a leg was the last only after it has sent it. Sending that leg again without the mark ends the
journey, which spares a second kind of call. If the app dies, the journey is over after 2 hours.
