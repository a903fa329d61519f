# The second city

## The problem

The second target is 5 million mostly sleeping phones, 10,000 failing boxes, 500,000 segments and 100,000 legs a second.
The list had 8,192 seats, and a world in parts had no sleep, routes or failing boxes. [The manual](../docs/scale.md) has the current figures.

## Seats

The limit was a heartbeat's bit for each seat, which had to fit a packet. A larger cast falls back on the link's stream, where it is
acknowledged and resent. And beyond 4,096 seats only one epoch fitted, so a receiver could not see itself in the one before.
Now the newest epoch goes in pieces of 8,000 seats, each of which says whether the receiver has been heard. So 10,000 boxes send two packets a heartbeat.
Compression was not tried: with a tenth of 32,768 boxes out at random, the set has 1,900 bytes of entropy.

The fuzzer then made a hub hold 13 MB by claiming every seat. Arrays and shared tuples brought that under the test's 4 MB.
Lists of floats passed in source and failed compiled, where each entry is boxed anew.

## On one machine

All shared 32 cores with other work, whose load average is given.

| Try | Load | What happened |
| --- | ---: | --- |
| 20 boxes on 4 cores; 10,000 phones start over 80 s | 13 | Deposits livelocked. 3,097 phones stayed unsettled for 90 s, until we stopped it. `Intake._send` walked its whole backlog for each batch. |
| The same on 5 cores, with starts slowed while 3% are joining | 11 | All joined in 108 s. A join took 35 ms at the boxes and 19 at the phone, and left 0.5 MB at the boxes and 0.13 at the phone. The lab then stalled the boxes, by ranking every context for its snapshot, and whenever a box in the same process read its disk. 81% of good answers were labelled. |
| 1,000 boxes on 10 cores | 29 to 40 | They formed in 45 s, and took 8.5 cores with no phones. They fell seconds behind as phones joined and the load rose. |
| 10,000 boxes in 12 processes, with every clock slowed 16 times | 76 to 97 | They had not formed after 40 s of their own time, in which they took all that they got: 56 to 140 cores' worth, and 39 GiB. `Presence.source` and its long integers led the profile, so it now bisects. |

## The question for more machines

**Do 10,000 boxes form one network on the real clock, and then answer 100,000 legs a second on the whole map, through ordinary failures,
a district's outage, the surge and a loss of power?** Nothing over 1,000 boxes has formed on this router. Heartbeats in pieces, 233 neighbours
and thousands of direct links to a box appear only near that size, and one machine has a tenth of the cores.

Not all the phones can come. On the whole map a phone offers 264 contexts in 37 zones, from 2.5 times the history of the slice above, and to eight keepers and not six.
That is about 1.7 MB each, or 8 TB and over 2,000 cores' memory. So a tenth of the phones ask all the questions.

By the figures above the boxes take 85 cores or more and the questions 70. Three times the questions make 300, and a machine of 8 cores gives about 6.3.
50 machines would be full at that load before any imbalance, and the next count that divides 10,000 boxes is 80.
