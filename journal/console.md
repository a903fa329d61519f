# The console's own effect on what it shows

With nothing pressed, the plot of the good share dipped about once a minute. We logged the
collector's passes and the event loop's lag beside it, among 40 devices at 200 q/s.

| | Full collections under load | Good share: lowest second, and mean |
| --- | --- | --- |
| 0.3.0, 200 s | about every 65 s, of 79 to 95 ms | 89%, 99.0% |
| Offers and world frozen out of the collector, 150 s | none | 93%, 99.6% |

The dips came 2 to 3 s after a pass and not during it, so the stall itself was not what made replies
late. Probably the clients shorten their deadlines after one. The machine was shared in both runs,
and the second has the new routing. Its remaining dips came while other clusters ran on the machine.

# Where to draw a phone

| Place | Result |
| --- | --- |
| At its first observation | Well spread, but three links each make a tangle. Kept as the other view. |
| Amid all its observations | Nearly every phone is downtown, where commutes meet. |
| Beside the nearest of its homes (chosen) | Shows which hubs have many phones, and leaves room for a query's path. |

The chosen view would look gathered whatever homes a phone had, so it is no evidence of clustering.
The checker's measure of shared roads is.

# A click on a grey road

Of 40 clicks at random on the demo's map, 34 were refused. Preferring a known road within 45 pixels
made it 14, and within 70 pixels 7, but the page then answered about a road that the reader had not
picked. So a click asks about the road under it, and a refusal offers the nearest known one with a button.

# How long labels last

The page first counted down 140 s from Heal. With one of the demo's two boxes killed before the cut, 93% of
replies were labelled for that long, and then 55% until 300 s, since the side with no box had lost its quorum.
No gauge tells the two cases apart beforehand, so the page gives both times.
