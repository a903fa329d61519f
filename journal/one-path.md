# The question's path

A phone's question costs about an eighth less, a phone that seldom asks waits 80 ms at p99 where it waited 129, a long route crosses a slow link, and a waking takes 25 packets where it took 55.
A box's time for a question is unchanged, and a hub still has two paths. [Where the time goes](where-the-time-goes.md) has the problem.

Unless it says otherwise, a figure is from a shared machine, where processor times vary by a fifth between runs.

## The rooflines

| | Limit | How | Now |
| --- | ---: | --- | ---: |
| A phone's question | 120 µs | The kernel and the cipher, 23% of a profile. They are mostly 2.4 cold wake-ups. | 530 µs |
| The boxes' part, at 190 a second each | 100 µs | The same, 24% | 420 to 620 µs |
| The same, flat out | 14 µs | 1.6 visits at the 9 µs of `bench/roof.c` | Not run again |
| A waking's packets | 11 | Three for a resumption with its question. Clause (b) needs 31 s with no gap over 6.6 s, so four check-ins of two. | 25 |
| A waking's time at boxes | 0.4 ms | Six wake-ups, at the 65 µs that the kernel and the cipher take of one | 5.2 ms |

What stops the first two is CPython's runtime, at 44% of each profile, in cold caches. No function of routing has over 3%.

## The certificate

Reading the authority's dates once removed the hashing, which was 12% of a phone's time in 0.8.0. We guessed that this was all. But judging the certificate still took 7%, since it is interpreted and cold.
Now a yes is kept until the dates end or a list is added. A phone keeps its aliases too, which were 1%.
Keeping the map's checksum gained 1%, but kept an old map alive, and was taken out.

With the next section's change, on a quiet machine with 60 processes at 1,500 a second (`bench.breakdown`, three runs each, `6b7bccaa` against `48e85e5e`, which has other changes too):

| µs a question | Before | After |
| --- | --- | --- |
| Phones | 606, 618, 526 | 528, 531, 497 |
| Boxes | 631, 645, 548 | 616, 614, 556 |

The labelled share rose from 0.32% to 0.53%, which is not traced. Still interpreted are the map's first look-up of a road (3% of a phone) and `in_ms` (2%).

## One path

At a phone a question is now a route of one leg. It has one timer, and no `Tries` until it is late. It still travels as a `Question`, and a route's first leg no longer goes by itself.
We expected to delete hundreds of lines, and added 13: the two paths already shared the second tries, which are most of the code.
Its own gain was not measured apart, and the total above leaves little room for one.

For hubs we tried the plain way, in which phones send every question as a `Route`. It takes one line in `Questions._send_packet`.

| Boxes' µs a question, in three pairs of runs | | | |
| --- | ---: | ---: | ---: |
| As a `Question` | 418 | 425 | 429 |
| As a `Route` of one leg | 510 | 466 | 557 |

The apps' times show that the machine was 2 to 16% slower in the second row, so the loss is 8 to 12%. And little could be deleted, since detours, claims and old phones need the single path.
The other way round, every leg would pay for a `Query`. So hubs keep both. [A later try](repeats.md#one-path) did make it one.

## Sending twice

A phone that asks under five times a second sends a single question in two packets. A hub replies in kind, so no message changed. Each end stops from a load of 65%.

`python -m bench.waits --questions 3000`, simulated, at one question a second:

| p50 / p99, ms | Once | Twice |
| --- | ---: | ---: |
| City links | 52 / 118 | 45 / 65 |
| And 512 kbit/s | 57 / 133 | 52 / 72 |
| And 1% more lost, in bursts of 20 ms | 57 / 146 | 52 / 123 |
| The same in bursts of 100 ms | 57 / 164 | 52 / 138 |

It costs 1.3 packets a question, on top of 4.3. **A burst takes both copies, so most of the gain in the tail needs independent losses.** Only the simulator has such links.
On 60 real processes at 60 a second, one run each gave 54 / 129 and 47 / 80.

A dial's first packet still goes once. It is 580 bytes, and a copy would draw the handshake's reply again and not the answer. So a phone that has rested gains nothing.

## A route on a slow link

[Bug 2180](bugs/2180-route-floods-a-slow-link.md) has the fault. These are real nodes, 80 roads and 512 kbit/s:

| | To the phone | Of five later questions, refused |
| --- | ---: | ---: |
| Before | 115 kB | 3 |
| No resend while replies arrive | 42 kB | 1 |
| And deflated replies | 14 kB | 0 |

That route's figures are much alike. Unrelated replies of a generated world shrink from 185 bytes to 109 in fours, and to 88 in twelves.
It costs a keeper 5 to 9 µs a leg, which is about as much again, so only routes of 32 legs or more are packed. Entries pass them on unread.

Waiting for replies was not enough at first. At 256 kbit/s the resend came before the first reply could, so each leg now adds 1 ms. A lost packet of 80 legs is resent about 55 ms later for that.

## A waking

Of its 55 packets, 45 were 15 check-ins, each with a view and an acknowledgement. A phone that has asked only once, and whose one home misses no hub, is *calm*. It checks in every 3.5 s, has its view cast, and does not tick in between.

| One box and 60 phones, three runs | Before | After |
| --- | --- | --- |
| The box's ms for a waking, less its idle time | 8.8, 9.3, 10.9 | 5.0, 5.2, 6.3 |
| The phone's ms in those 34 s | 22, 23, 26 | 11, 11, 13 |

The box's share is 0.57, where half was wanted. With 4.5 s a cut would be seen too late: a hub is absent after 3 s, the view takes up to a period, and the phone needs 3 s to believe in another side.
Even 3.5 s leaves no room for a lost ping, so a phone that was calm believes after 1 s. `tests/deposits/test_wakings.py` fails without that.
In 60 random cuts no label was missing, and 60 deaths of the entry cost none.

A phone whose roster has a dead box is never calm, so a large city will gain less.

Schedule 25004 with a sick box had two late receipts on one tree with this change, and none on the next. Its phone reached only a very slow box, as in [bug 1820](bugs/1820-phone-behind-a-slow-box.md), and was not calm then. It was not traced further.
