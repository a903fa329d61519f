# Doubted passes

**The problem.** The matcher left a leg untimed where the rider lost time that may have been no traffic. Such a rule drops only slow passes, so where it is often wrong the rest are too quick.
Independent testers got 76 s for 190 on [a slow street](bugs/3168-slow-street-keeps-quick-days.md), and 70 s for 158 at [a toll plaza](bugs/3169-toll-plaza-keeps-no-queue.md), with no label.

**The rule.** Such a leg is stored, and never counts. A context is published as `guessed`, which a reply gives as `disputed`, once a quarter of the passes on its last 30 dates are doubted.
It is enough that three came after the last trip that counts, or a new queue would go unlabelled for ten dates. Doubted passes count in whole threes, so one trip changes nothing that leaves the device.

| Option | Verdict |
| --- | --- |
| Delete the rules | Not tried. It reopens [bug 1766](bugs/1766-short-stop-on-the-line.md). |
| Withhold the road | Not tried. A hole in a route names the road. |
| A new column, and format 6 | Not needed. No ride has ever stored a `paused` leg, so that mark can mean doubted on a ride's row. Nothing is converted, and 0.9.0 would leave such a row uncounted. |
| A mark in a cell's history | Its five bits are taken, and every reader of it would have to skip these passes. They have a history of their own. |
| Stop taking slow streets for service roads | Not tried, since maps of 0.8.0 have no other sign of them. A crawl there now counts, and only a standstill is doubted. |
| Delete the wider verge at junctions | Not tried. It keeps true waits between tall buildings, which would become labels. |

**Real data.**

| | Before | After |
| --- | ---: | ---: |
| Porto's taxis: timed legs of 54,795 | 51,059 | the same, and one more |
| Doubted legs | not kept | 100 |
| Of 4,108 roads with three timed legs, labelled if all hours and taxis were one context | 0 | 0 |
| Mean error of `bench.rides.first_day` | 18.0% | 18.1% |
| Mismatch of `bench.rides.matching --held-out`, at 1, 10 and 30 s | 1.06, 1.29, 0.80% | the same |

The later run of `first_day` also had other changes to the model, and was before the fix of [bug 3440](bugs/3440-jam-in-a-gap-is-dropped.md), which changes no timed leg.
That tenth is within its noise. Two folds had risen, from 18.2 and 20.6% to 18.3 and 20.7%. Run again on the same code they gave 18.24 and 20.55%, and with no doubted leg stored, 18.24 and 20.59%.

**Left.** A stop of 5 minutes is still no doubted pass, since it is hidden like a ride's end. Rides that were stored earlier have no doubted legs until they are sent again.
One rider whose own passes were all quick bears out another's `guessed` answer, and so lifts the label.
