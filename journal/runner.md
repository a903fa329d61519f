# One runner, and judging a city

**The problem.** A run with a process for each device and a packed one each had their own entry, gatherer
and report. The second report, for a world in parts, lacked recovery times and direct asks. And nobody
knew what it cost to judge 6 million questions among 2.2 million devices, while hundreds of cores wait.

## What is shared now

| Part | How |
| --- | --- |
| The entry | `run/runner.py` has `replay`, `play_part` and `merge`. A run on one machine has a plan too. |
| The gatherer | A launcher's folder and a packed process's journal are both read as a *life*. Losses, outside faults and costs are then worked out once. So packed runs take `--faults`. |
| The report | The checker makes a *tally*, with a row for each question, and adds tallies up. An ordinary run is one slice. So every run has periods and a sizing table, and a city has recovery times. |

A slice's rows travel in its score, rounded to the millisecond: 320 kB for 60,000 questions. Histograms
were no smaller, and needed a second version of every measure.

**This saved no lines.** `lab/run` went from 5,200 to 4,330, and the checker grew by as much. A review had
hoped for 1,500 from one runner with devices a process as a parameter. That needs one way of hosting, and we
kept two: only real nodes have disks, an API and signals, and only packed ones fit a city. They also keep their own
way to reach time 0. A machine of real nodes must rejoin after a power cut, so it goes by the clock. A
city's time to join is not known beforehand, so it has a director.

## The cost of a slice

We padded a real slice to a hundredth of the city: 2,226,400 devices, 1.2 million events, 3.7 million offers,
1.5 million changes of links and 60,000 questions. Each figure is one run on one core of a busy machine.
The first two were under the profiler, so the last step's gain is partly that.

| | Seconds | GiB |
| --- | ---: | ---: |
| At first | 146 | 4.6 |
| Aliases worked out only until each is found; no garbage collection; the keys freed before the check | 101 | 3.3 |
| Devices that no event touches cost nothing; only distinct names are looked up | 75 | 3.1 |

Most of the rest is the timeline, since every slice has all of the city's events. Dropping those of devices that
a slice never meets was not built: the first slice would still need them all, and the slices run side by side.

Before, an alias that nobody had cost a sweep of every key each time that it was met. Now each key is tried
once for a zone. A machine also merges each of its journals in a process of its own, which was not timed at size.
