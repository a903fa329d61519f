# What a question costs, and why

All runs here had 1,000 processes, `rush-hour` at 20,000 questions a second for 15 s and city links,
unless they say otherwise. The machine is a 32-core AMD EPYC virtual machine, on which other work
took 6 to 13 cores. Each figure is one run, and the same code differs by about 10% between runs. So
small changes were compared inside one run, by giving them to a quarter or a fifth of the phones.
Current figures are in `docs/`.

## The problem

0.3.0 took 20.8 cores: phones 14.7, fog boxes 4.1 and load generators 2.0. The aim was half of that,
and 80,000 questions a second on the whole machine.

## The roofline

A process that has slept for 25 ms finds nothing in any cache. A C program that then follows 200
pointers takes:

| Where the 200 cache lines lie | µs |
| --- | ---: |
| Scattered over 32 MiB, as Python's objects are | 126 |
| The same, on huge pages | 68 |
| The same, with each one's page prefetched | 45 |
| The same, with each line prefetched | 15 |
| Within 40 KiB | 23 |

So a wake-up costs about 0.6 µs for each object that it touches, however little it computes. Under a
hypervisor a page walk has two levels, and waking an idle core takes an interrupt that leaves the
virtual machine, which costs the waker about 17 µs.

A question needs two wake-ups of a phone, three such interrupts, and 3.6 packets through hubs.

| Floor | µs a question | Cores |
| --- | ---: | ---: |
| The kernel's part alone: phones 97, fog boxes 55, generators 32 | 184 | 3.7 |
| The real nodes, apps and records with no routing (0.4.0's `bench.node.roofline`) | 600 | 12.0 |
| The whole system, with leases still cold | 725 | 14.5 |

Routing is therefore a sixth of the cost, and half of 0.3.0's is below what the Python around it
costs with no routing at all. A phone's wake-up takes 150 to 175 µs: 50 in the kernel, and the rest
spread over some forty functions, of which the largest is the return from the wait, at 14 µs.

The cost falls with the load, since one wake-up then serves several questions. At 80,000 a second
the machine used 23.8 cores, or 300 µs a question.

## What each change gains

Each row takes one thing away from the whole. The runs were made one after another.

| Build | A phone's wake-up, µs | Phones | Fog boxes | Generators | Cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| Everything | 176 | 8.4 | 4.7 | 1.5 | 14.5 |
| With no native module | 233 | 10.4 | 5.5 | 1.5 | 17.4 |
| On uvloop, so with no reactor and no naps | 189 | 9.0 | 6.6 | 1.3 | 16.9, shedding 12% |
| The source alone: no native module and no mypyc | 350 | 9.1 | 5.5 | 1.2 | 15.7, shedding 22% |
| 0.3.0 | 381 to 409 | 14.7 | 4.1 | 2.0 | 20.8 |

The machine was short of processors in the rows that shed questions, so their totals are too low.

Smaller steps, measured with no routing:

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Native wait, read and write; fields read by position; `cork` bound once | 175 µs a wake-up | 168 to 173 | yes |
| A generator blocks for 1 ms between close questions, so that replies gather | 2.1 cores | 1.7 to 1.8 | yes |
| A hub naps 2 ms in place of 1 | 3.3 cores, p50 59.2 ms | 2.9 cores, 60.2 ms | no: p50 has no millisecond to spare |
| Everything confined to 16 cores, which keeps them awake | 188 µs | 167 | no: it is the machine's setting, not the product's |
| Huge pages for about half of a phone's heap | 226 µs | 212 | no: it makes all of that memory private |
| On waking, prefetch the 240 objects nearest the reactor | 226 µs | 216 | no |
| On waking, prefetch the libraries' page tables | 226 µs | 227 | no |
| On waking, prefetch the 110 pages that earlier wake-ups wrote, learnt through userfaultfd | 184 µs | 172 | no: 6% for much machinery |

The last four were throw-away patches of a few dozen lines.

## The choices

**The reactor.** A question moves the node's timer twice. On asyncio that makes and closes two timer
handles. The reactor keeps its timers as plain numbers, waits for the peers' socket and the streams
itself, and has asyncio's own epoll as one more descriptor. So any HTTP call ends a nap, and the
special cases that 0.3.0 had for that are gone. It needs to know when asyncio's next timer is due,
which uvloop does not tell, so a node on Linux runs asyncio's selector loop. An embedded node uses
its app's loop.

**The replay window stays in Python.** Compiled, it is 0.1% of a node's time, and so it is written once.

**The compiled build has its own folder and a digest of all the source.** Beside their source, stale
modules would shadow an edit. Compiling only some modules again is not safe, since mypyc copies
constants across modules.

**Naps.** A hub naps 1 ms, and up to 8 ms while it queues for a processor. It must look at the run
queue, as its input's wait says nothing: the lab gives hubs priority, and with 4 cores twenty hubs
took 2.2 of them in wake-ups while their phones waited 68 ms. A phone naps only after its input has
waited, for up to 40 ms.

## Wrong guesses

- That compiling would remove most of a wake-up. It removes the bytecode, but each call between
  modules still touches a method, a type and a name.
- That trimming the largest functions would add up. A miss that one function no longer takes often
  moves to the next one that needs the same page.
- That prefetching would give what it gives in the C program. Only about a third of a wake-up is
  misses on the process's own data. The rest is cold code and the kernel.
- That code which passes `mypy --strict` runs the same compiled. Five things did not: a `Final` tuple
  of floats, `list[x]` as a value, `sum` of floats, numpy's integers, and an attribute that a call
  resets after it was checked. Hence the tests run on both builds.

## Earlier: fitting 40,000 questions a second into 32 cores, in 0.3.0

### The problem

In the simulator, which has no processor limit, routing met nearly every target at once. On 1,000
real processes the same code collapsed at 10,000 questions a second, on a quiet machine: 4.6% good,
with 28.8 cores busy. Profiles were flat. A phone process that wakes has cold caches, so each wake-up
costs 150 to 250 µs, where the same work costs about 25 µs in a warm loop. A question wakes a phone
2.6 times. So the thing to count is wake-ups, and upkeep wakes phones just as questions do.

### What was tried

Each row is one run, or one pair of runs, on a machine that had other work on 7 to 13 cores.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Link to all hubs before settling, in place of dialling when load begins (250 processes, 8 cores, 5,000 q/s) | 94.3% | 99.9% | yes |
| The lab runs phones at a lower priority than fog boxes (20,000 q/s) | 15 to 30% | 99.9% | yes, for rivals too |
| Pin phones to cores, or schedule them as batch work | | no gain | no |
| A starved node probes but does not accuse, and ticks less (4 cores, three times the load) | about 50 good a second, for good | 4,430, and normal 3 s after | yes |
| Retries share wake-ups, idle ticks are skipped, and a partition's volunteers retire before phones hear of them (`blackout`, 10,000 q/s) | 87.5% | 95.8% | yes |
| A node that is woken often naps between turns (40,000 q/s) | 83.4% | 98.3% | yes |
| Inline the hot path's small functions | | 3% less routing time | no |
| Compile the hot modules | not built: the profile has no hot spot, so it would be most of the node | | no |

The nap is interrupt moderation. A phone with 120 inputs a second that naps for 20 ms handles about
three in each turn. A starved machine batches like this by itself, but only once its run queue is
long, and then the unlucky wait past the deadline. The nap gets the same saving with a bounded wait.
A phone takes it only when its input has had to wait for a processor, so a real phone never does. It
also cut the fog boxes from 5.6 cores to 3.8, as they no longer wake for each packet.

### Tuning the nap

Six settings, one 12 s run each at 40,000 q/s, on an idle machine with slower cores:

| Phone's nap, least and most | Hub's nap | Good share | Helpers recruited |
| --- | --- | --- | --- |
| 20, 20 ms | 2 ms | 95.8% | 3 |
| 20, 40 ms | 2 ms | 95.6% | 4 |
| 35, 35 ms | 5 ms | 93.7% | 4 |
| 20, 40 ms | 5 ms | 96.5% | 4 |
| 20, 30 ms | 8 ms | 96.6% | 3 |
| 30, 55 ms | 5 ms | 98.8% | 1 |

The good share followed the number of helpers more than the nap. Each helper costs every phone a
handshake and its offers, which is the last thing that a full machine needs. So a hub now recruits at
95% of its capacity and not 80%. The naps are 20 to 50 ms and 4 ms, and start at 3 ms of lag. From
1 ms they were taken at 20,000 q/s too, where they only added to the wait.

The nap also broke a promise. Over plain HTTP no client timer stands behind the node's, and 11 of
1,430 replies came late, against none without naps. Replays could not see it, as they use the client.
So a node takes no long naps while it is asked over HTTP: see [replying in time](deadline.md).

### Wrong guesses

- That the collapse was the query path being slow. It was 12,700 handshakes at the onset of load,
  and then false suspicions, each of which woke a thousand phones.
- That a hub's death is cheap for phones. Each kept probing twelve dead hubs on twelve timers, ticked
  five times a second while it did, and then redialled them all. That cost more than the questions.
- That the nap was free for a hub. It napped after full batches too, and fell behind while half idle.
- That a paused phone would find its way back by itself. In `stadium` the expert waited five seconds
  for links to die that its hubs had already ended, and the good share was 97.1%. A node whose tick
  comes late now redials its silent hubs at once: 99.4%.

### What is left

An expert with a small capacity can be asked about more *distinct* contexts a second than it may
answer. In one world at 40,000 q/s, a phone with a capacity of 40 was the best for 80 a second, and
alone cost 0.55% of the good share. No lease or merge helps there. Refusing the unpopular contexts
first is all that routing can do.
