# Linking to hubs that return together

Superseded by [homes chosen by knowledge](overlay.md#homes-chosen-by-knowledge-040), since a phone no longer links to
every hub, and by [repair.md](repair.md).

## The problem

When twelve fog boxes came back at once, the good share of a 1,000-process city fell to between 25 and
60% for five seconds, and that is where the audit's late replies came. A sampling profile of 80 real
phones showed why. A phone that asks 8 questions a second uses 9 ms of processor a second. In the
second of the return it used 31 ms, half of the extra in TLS. A 32-core machine has 32 ms for each of
1,000 phones.

## Options

| Option | Result |
| --- | --- |
| Dial every hub as soon as it is heard of (`5f2e167`) | 31 and 22 ms in the two worst seconds |
| Cheaper handshakes | See [start-up](startup.md): at most 6% was to be had. |
| Dial hubs that do not serve yet 0.4 s apart, while the old keepers go on serving (`7c1a6f6`) | 20 ms at worst, spread over five seconds |

The audit was then run on both commits, three times each in turn, on a machine that it saturates.

| Commit | Good share | Worst 5 s | Late replies | Needless labels |
| --- | --- | --- | --- | --- |
| `5f2e167` | 91.8, 84.3, 87.1% | 57, 17, 20% | 13, 28, 48 | 11, 12, 14% |
| `7c1a6f6` | 85.7, 86.5, 87.0% | 29, 32, 29% | 32, 20, 21 | 27, 27, 34% |

That shows no gain, and more labels, whose cause was not found. Pacing was kept for the lower peak on a
phone, and spare keepers then took the labels down. It is the least proven
part of the design, and the first to take out if it gives trouble.

## What failed

The first version paced a dial by the card that the phone had first heard, however old. With many
newcomers, some of them dead, a hub served and vouched for 12 s without an expert's newest offer. A
review found that with a story. A dial now waits at most 5 s.

## What came of it

Pacing by the phone was not enough for a city that starts all at once. See [swamped hubs](swamped.md).
