# A wide deposit on a slow link

## The problem

At 64 kbit/s an erase waited 14 to 21 s behind a deposit ([3130](bugs/3130-erase-waits-behind-a-deposit.md)), and over TCP it never arrived ([3123](bugs/3123-nothing-arrives-over-slow-tcp.md)).
A phone gave its link 32,000 bytes at a time, which nothing can overtake. And the link took every chunk in the queue for lost, and sent it again.

## What was tried

One simulated phone deposits 99,500 bytes of records, with a round trip of 0.1 s. Each cell has the time to the last receipt, and the bytes that the phone sent. One run each.

| | 32 kbit/s, queue of 1 s | 32 kbit/s, 8 s | 64 kbit/s, 1 s | 10 Mbit/s |
| --- | --- | --- | --- | --- |
| The least possible | 25 s | 25 s | 12 s | |
| 0.9.0 | 67 s, 874 kB | Not measured | 20 s, 262 kB | 0.8 s, 119 kB |
| Resend only what was overtaken, and allow 8,000 bytes more than has just crossed | 56 s, 385 kB | 118 s, 478 kB | 19 s, 169 kB | 1.0 s, 122 kB |
| **The same, but allow a second's worth, or 8,000 bytes while replies are prompt** | 46 s, 211 kB | 37 s, 139 kB | 16 s, 135 kB | 1.0 s, 125 kB |
| That, with the new resends from one chunk in flight, not four | 46 s, 204 kB | 36 s, 133 kB | 16 s, 135 kB | 1.0 s, 125 kB |

The first trial failed for a reason that was not foreseen. Its queue of over 2 s made the phone's own views late, so the phone took itself for stranded. Its pleas, 3 kB a second, then filled the link.
The last gained too little to change what every short message does under loss.

A window that follows the delay, in the link itself, was not built. A slow box or a long path looks the same to it as a queue, and would lose most of its throughput.

## The cost

A deposit of over 8,000 bytes takes more batches, and a round trip or two more: 6.3 s for 5.0 at 256 kbit/s with a round trip of 0.7 s.
One zone's record is never split, so an erase still waits for a very large one, and sends all that is left of it.
