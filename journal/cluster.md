# A thousand nodes on one machine

**The problem.** The first cluster scored 98.8% at 5,000 questions a second, and between 4 and 45% at
20,000, while the fog boxes were far below their capacity. `/proc/PID/schedstat` showed why: a fog
box ran for 4.4 s and waited 10.8 s for a processor. The lab was measuring its own scheduler.

All figures are from `rush-hour` with 1,000 processes on a 32-core AMD EPYC virtual machine that had
other work to do. Whole runs therefore differed more than the options did, so where it was possible
the options took turns, or were given to alternate nodes, within one run.

| Option | Measured | Kept |
| --- | --- | --- |
| Pin each phone to one processor | 6.9 to 7.6 cores for the phones at 10,000 q/s, against 6.8 to 7.8 unpinned. A wake-up waited about 1 ms in place of 15 µs. | no |
| Pin each phone to a group of eight | 7.0 to 7.7 cores | no |
| `SCHED_BATCH` for phones | 6.9 to 7.5 cores | no |
| Lower the phones' priority | Good share at 20,000 q/s went from 4% to 39% in consecutive runs. | yes |
| A session for each fog box | At 40,000 q/s, ten fog boxes in the phones' session waited 145 s for a processor in 24 s. Ten with their own waited 19 s. | yes |

**Why these are fair.** A real fog box does not share a processor with 49 phones. Nothing is taken
off the clock: a phone that waits makes its question late. Every rival runs under the same rules.

**Wrong guesses.** We expected pinning to keep a phone's cache warm. It saved nothing, presumably
because thirty phones overflow a processor's cache anyway. A phone's wake-up costs about 250 µs,
spread evenly over every function that it touches, so what counts is the number of wake-ups.

**Who holds a delayed packet.** If the sender always held it, each question would wake its phone once
more, on top of about three. So the stronger end holds both directions. Done naively that hides a
hub's backlog from it, because a packet that had queued in the socket would seem fresh when released.
The delay therefore counts from the kernel's stamp of arrival.

**What the lab still costs.** At 40,000 q/s a sampling profile put the shim and the recorder at 7% of
the phones' time and 21% of the fog boxes'. The load generators took 2.1 cores.

## How the lab plays the authority

In a packed run with over 100 fog boxes, each phone's four seeds are drawn from all the boxes that
are there at the start, as if from a name that resolves to them all. The boxes share the first four.

The lab plays the authority too:

| Device | Its place on the list of hubs |
| --- | --- |
| A fog box that is there at the start | On the first list, in the order of `devices.csv` |
| One that is `absent` | It is enrolled when it first starts, and at first it alone holds the new list. Over several machines it is on the first list. |
| One that is wiped | It gets a new key, and keeps its name and seat. |
| A phone | With no fog box, the first 15 that can be dialled are listed. |
