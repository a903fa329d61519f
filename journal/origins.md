# Tables that share no past

## The problem

A table can become whole with no sound fellow: by `init`, from blank disks, or by waiting out a lease. Each presumes that nothing older is
still out, and boxes that have lost their disks can be wrong about that ([801](bugs/801-reinstalled-boxes-look-new.md), 802). No better
inference helps, since they see just what a new network sees. But the harm comes later, when a box returns that has the deposit and
missed its erase. By then there is evidence.

## What was weighed

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| A box that is told of its earlier disk gives up its tables | It becomes whole again from a fellow that it misled, and that fellow may be truly new. |
| A whole table takes no new deposit from one that is not | Safe, but every deposit made on the small side of a cut would be lost at the heal. |
| Each table lists the disks that it rests on | The lists only grow, and word of a false one must reach them all. |
| Of two sound tables, the later beginning wins | One stray table could then empty a healthy zone after a power cut. |
| Each table has an *origin*, and only a whole one makes another give way | Chosen. |

`routing/origin.py` has the rule. A false alarm loses nothing that had a receipt: a whole table has all of that, and it is fetched again.
It is not cut down if the table that gives way has a later record of it ([1212](bugs/1212-renewal-is-cut-down-with-its-table.md)).
Two tables that are merely sound do not add up, which is what would have happened had they met in time.

## What it costs

Four small fields for each zone that a page names, and for all zones when one changes: about 340 KB once for 20,000.
`spec/origins.py` checks the rule, and `tests/deposits/test_operators_steps.py` plays it in random orders.

These are the labels with this rule and those of bugs 939 and 1000 to 1013, in one simulated run each. The worlds are from
`lab generate --devices 100 --rate 10 --seed 47`.

| Labelled | 0.7.0 | Now |
| --- | ---: | ---: |
| `rush-hour` | 0 of 573 | 0 of 573 |
| `churn` | 1 of 17,115 | 1 of 17,115 |
| `blackout` | 1,082 of 1,548 | 1,089 of 1,553 |
| `bench.rollout restart --boxes 8 --phones 40 --rate 10` | 0.1% | 0.1% |
| The same with `map --together 5` | 0.0% | 0.0% |

## What went wrong

- The random orders found an heir that could not count its own disk while it weighed a loss, on 1 seed of 210.
- A table that was given up at first began a later origin, to which a complete table could then give way. It now only unfixes its own.
- `init` was first put in the `Tables` model, which rounds old times alike, and so took every spell for the first. It has its own.
