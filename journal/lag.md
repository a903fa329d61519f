# One signal of pressure, and telling a freeze from it

## The problem

In 0.4.0 a node and its client had seven thresholds on nearly the same wait, and two ways to measure it.
That had three costs.

- **A freeze was taken for lag.** A phone that woke found timers overdue and packets waiting. That set
  its worst wait to the limit, and so halved every deadline for seconds. After a freeze of 45 s a trip
  needs time to resume a session, and all its legs were guessed.
- **One slow reply armed the client's throttle.** Any long wait in the next 0.4 s then cut its rate. In a
  prototype, waiting for a quarter of replies to be slow gained 1 to 4 points at 40,000 questions a second.
- **Every packet of a batch was given the first one's wait.** A fresh packet behind one that had waited
  through a freeze looked as old.

## Telling a freeze from lag

| Option | Why not |
| --- | --- |
| Ignore waits over a second | A freeze shows as a wait of any length up to its own, by when the packet came. One of 60 ms already halved a trip's deadline. |
| Ask the kernel how long the thread was in the run queue | Exact, but only on Linux, and it needs a reading before each wait, at nearly every wake-up of a phone. |
| Catch SIGCONT | A phone's freezer sends none, and an embedded node has no signals of its own. |
| **Count a wait only as far as it repeats** | Chosen. Lag is of use only as a forecast, and one wait forecasts nothing. |

Only the last was built. A wait of more than twice any in the last second counts as that earlier one, and
later waits count from its end, so the many inputs that waited through one freeze are not a repeat. The
price is that a sudden shortage shows one wait later. Freezes under a second apart do count as lag.

The client's own timer still believes a lone stall of up to 100 ms, since [stalls come in runs](deadline.md).

A phone was put 220 ms from its fog box, frozen, and asked at once on waking. Each cell has five tries
for each of 0.1, 0.5 and 2 s, on a 32-core machine that other work shared. Awake, every try was answered.

| Answered, of 15 | 0.4.0 | With this rule |
| --- | ---: | ---: |
| `ask` over HTTP | 11 | 15 |
| `trip` over HTTP | 11 | 15 |
| `ask` from Python, to a node of its own or an embedded one | 15 and 15 | 15 and 15 |
| `trip` from Python | 9 | 15 |
| `trip`, embedded | 9 | 15 |

Two other rules also failed the first question, and were found by reading. The client sent nothing to a
node that owed it a reply, though that node might have just woken. It now sends up to 256 questions. And
a listener that woke closed connections as idle before it read the calls in them.

## The one signal

`api/lag.py` has the signal and its two levels.

| Lag | Effect | In place of |
| --- | --- | --- |
| Over 2 ms | Naps grow, and margins follow the worst wait. | 2 ms and 3 ms |
| Over 30 ms, in the mean or the latest wait | The node is *behind*. It tells its clients, and refuses a question that has lost half its time. A client throttles if many replies are slow too. | 4, 10, 25 and 30 ms, and 1 s |

The mean is over 0.1 s and not over four waits, since a starved phone wakes only four times a second.

A first version throttled on the mean alone, and only while replies were slow. It shed too little. So the
latest wait counts too, and cutting outlasts the slow replies, as it did in 0.4.0. These runs had 120
processes on two cores, `rush-hour` for 10 s and 0.4.0's routing. Other work filled the machine, so only
runs made at the same time compare, and those roughly.

| Good share, old rules beside new | 3,000 questions a second | 6,000 |
| --- | --- | --- |
| The first version | 83 and 55%; 52 and 34% | 24 and 18%; 38 and 58% |
| **The one that was kept** | 64 and 62%; 69 and 59%; 77 and 57% | 21 and 43%; 29 and 42% |

So waiting for many slow replies costs something just over capacity, and gains well over it. The
prototype's gain was below capacity, and has not been measured again.

A hub's naps still look at the run queue as well. That is not its own pressure but its neighbours':
see [what a question costs](processor.md#the-choices).
