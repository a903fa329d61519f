# One definition of a journey

## The problem

Independent tests found a dozen ways to make a phone give its rider away (663 to 669, 700, 715, 720). Most had one cause.
The hold-back, the ends and the matcher each had their own idea of a journey or a stop, and the matcher had two.
What a drive hid, and for how long, depended on how the app had sent it.

`tests/rides/test_one_drive.py` draws nine drives with a stop, and sends each in 15 ways. Each must wait 5 to 20 minutes from
its end, and 13 of the ways must hide exactly the same roads. The other two say something else: a gap puts the stop at a
junction, and legs that all have the time of departure do not say which end is home. Before the change, 129 of the 135 cases failed.

## The wait

Legs are put together before their age is judged. A leg lasts until its journey's next leg in the call, or until its ride's last fix.

| Option | Verdict |
| --- | --- |
| All the legs of a call wait for its last | Not built. An import of old trips must be on offer in 2 s, even if a fresh one comes with it. |
| Never cut a trip | Not built. A taxi would never publish. |
| **Cut a long trip only once it has been held for 5 minutes** | Chosen. One upload is then never cut, and a part that is cut off still has its own wait to run. |

Legs with no name, and a gap of 5 minutes between them, are still two trips. The first is due on offer by its own end.

## A ride's stops

One test now says both that a leg is not timed and that the ride has ends there. It uses the fixes alone, so a ride that is sent again under another map has the same stops.
A rider has stopped who is in one place 5 minutes apart and has at most walked about between, or whose gap in the fixes took 5 minutes more than their pace explains.

The first version allowed a walk's worth of way for all the time since the stop began. A wait of four minutes then paid for a drive round the block.
One step at over 4 m/s now ends a walk. That was prompted by one of the matcher's held-out tracks, which it did not mend (715).

Stops whose fixes are far out have [rules of their own](bugs/1061-stop-with-stray-fixes.md).

## The edge of a private area

`python -m bench.privacy.marks` gives each rider five routes of 4 km from home, and an area of 1,300 m.

| Withheld beyond the edge | Riders | Homes named | Roads on offer |
| --- | --- | --- | --- |
| No area at all | 1,000 | 7.3% | 75.7% |
| Nothing, as in 0.7.0 | 300 | 100% | 58.3% |
| A home's stretch: likelier to stop further out | 300 | 6.3% | 43.9% |
| The same, mirrored: likelier to stop close by | 1,000 | 6.0% | 50.0% |

We first treated the edge exactly as a home. But a reader who does not know the radius learns nothing from the stretches' mean,
only from their spread, so mirroring them halves the cost. An area of 300 m gives 6.4% and 73.8%.
An area is thus no cure for a home that must not be guessed, as the manual had said. We thought that it did no harm, but a better reader
gained from the mirrored stretch, which is [now spread evenly](bugs/1282-private-area-still-helped-a-reader.md).

## The weather

Giving a journey the weather in which it began was not built: three hours of rain would count as dry. A leg takes the weather that its journey had at the shifted time.
That is the shift of its hour, since a reader could average two. The reader places 15% of 1,000 trips within 90 s, as a shift of up to 10 minutes allows, against all of 300 in 0.7.0.
On the day of the shower, 64% of a route of 20 minutes is on offer in its true weather, against 88%.

## What it costs a city

`bench.privacy.homes --seed 211` answers 84.9% of questions, and names 3.7, 6.4 and 10.9% of homes, as before.
Its riders have no private areas, pauses or showers, so that shows only that plain trips lose nothing.
