# A second test of files and dates

A tester who wrote none of the fixes to the store and the model tried other ways into their causes. The store's trials ran once each, on real processes and an installed build.

## The store

| Tried | Result |
| --- | --- |
| A box, a phone and an authority of 0.8.0, upgraded, the box after a kill | No trip was lost, and none was taken for restored. Rows that 0.8.0 had erased stayed out. |
| Resends after an erase by id, road, source, journey, area and time, also with an offset, a mode or no source | All were left out. A send that gains an id is another trip, as it is beside a stored one. |
| The same after an erase of everything | Stored ([1803](bugs/1803-resent-after-erasing-everything.md)) |
| Two logs that share rows, in two commands, in one, and joined by `cat` | The error came, and its remedy gave 24 of 24 rows in either order. A second run gives only a hint, with exit status 0, though rows are still missing. |
| Overlapping exports of one log, beside an app, and across an erase | No error |
| One growing file for each road, with no source | An error at each import, though nothing is missing. Counting only the file's own roads would end it, but would miss two vehicles that share one road. |
| A road added, two ids swapped, all ids and the origin changed, and back again, with `--map` | No erased row returned, and no road got another's time. See [1504](bugs/1504-erased-rows-after-a-renumbering.md). |
| Restores by `tar`, `cp` and `rsync`, also in place, of backups of both releases, with and without birth times | All 24 stopped sharing. |
| Restores by hard links, after an erase, an erase of everything, `--no-share` or a private area | None of 30 undid the control, since the links had it too. |

Of 65 earlier scripts, 62 pass. One expects an unmarked journey to be on offer after 40 minutes, which [bug 47's fix](bugs/47-jam-and-midnight.md) changed on purpose.
One found the machine too busy. One finds too few road ends round the wider private area to set itself up.

**A last line with no line break** still costs an error. We looked, on paper, for a sign that a file is finished. A copy of a growing log, and the log of a writer that crashed, are both old and open in no process,
and either may be gzipped. Yet both can end in half a number. So no such sign keeps [108](bugs/108-half-written-line.md) fixed, and the message stays.

## The model

The scripts for the quiet week and for Sunday pass, and so does `lab check` on the world with the lone turn. The rest used the model alone, as `bench.model.dates` does, with 12 roads and three riders or one.
A *wrong* answer is [as defined there](lulls.md). The figures are for three riders.

| Days asked about | Wrong before | After | Labelled before | After |
| --- | ---: | ---: | ---: | ---: |
| Ten after two quiet weeks, or the third of three holidays | 0 | 0 | 25 to 30% | 25 to 30% |
| Ten after 13 quiet weeks | 20% | 0 | 0 | 2.5% |
| Ten after 14 | 48% | 0 | 0 | 0 |
| Five weeks after roadworks of three to six | 3 to 4% | 3 to 4% | 42 to 46% | 0 to 3% |
| The first 12 weeks of a market, after 20 without | 11.5% | 6.1% | 5.1% | 0.6% |
| The same, if it is a third slower | 15.8% | 9.7% | 0 | 0.1% |

These are bugs [1800](bugs/1800-new-market-day-is-missed.md) and [1802](bugs/1802-longest-summers-and-ended-roadworks.md). A search for a trip that a day's figures give away found [1801](bugs/1801-regrouped-days-show-two-trips.md).
A lasting drop is still labelled for three weeks. Its trips are those of holidays that end tomorrow, so a shorter label would leave the day after Easter without one.

What is left is the time that a change takes to show:

- The first four or five days of any holidays get the usual time, with no label.
- A rider who began in the summer is too quick for four to six days after it.
- When roadworks begin on a road with a market, the next one or two market days are wrong.
- Beside new boxes, a phone of 0.8.0 got 149 s for a market day in `consensus` and in trips, but 60 s in the reply's own `seconds`, with no label.
