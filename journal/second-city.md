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
| Last, on the release: 40 boxes and 20,000 phones in 10 processes, for 300 s | 3 to 18 | Share 98.9%. Joining left every box labelling into the play, as it did in an earlier try that we stopped. It took 11 GiB: time on the shared cores set its size, not memory. |

## The question for more machines

**Do 10,000 boxes form one network on the real clock, and then answer 100,000 legs a second on the whole map, through ordinary failures,
a district's outage, the surge and a loss of power?** Nothing over 1,000 boxes has formed on this router. Heartbeats in pieces, 233 neighbours
and thousands of direct links to a box appear only near that size, and one machine has a tenth of the cores.

Not all the phones can come. On the whole map a phone offers 264 contexts in 37 zones, from 2.5 times the history of the slice above, and to eight keepers and not six.
That is about 1.7 MB each, or 8 TB and over 2,000 cores' memory. So a tenth of the phones ask all the questions.

By the figures above the boxes take 85 cores or more and the questions 70. Three times the questions make 300, and a machine of 8 cores gives about 6.3.
50 machines would be full at that load before any imbalance, and the next count that divides 10,000 boxes is 80.

## On 80 machines

Each has 8 cores. All three tries ran `b1b31510`, seed 7044. The census was taken a part to a machine, by the generator's own functions, since a part of the whole map takes over two minutes.
We added up the slices' scores by the second ourselves, so a worst 5 s begins on a whole second.

| Try | Boxes | Phones | Segments | Legs a second | What happened |
| ---: | ---: | ---: | ---: | ---: | --- |
| 1 | 10,000 | 500,000 | 500,000 | 100,000 | Formed in 98 s. At 1,200 joins a second the boxes rose from 180 to 340 cores, and collapsed at about 250,000 phones. Nothing joined for five minutes. With the phones stopped, they were down to 212 cores and 124 ms behind after 40 s. It never played. |
| 2 | 10,000 | 100,000 | 500,000 | 11,200 | Formed in 67 s. For 90 s: share 98.75%, worst 5 s 90.4%, 3.2% labelled, waits of 121 and 367 ms, 262 cores. Then nothing, until we stopped it at 189 s. |
| 3 | 4,000 | 100,000 | 200,000 | 20,000 | Formed in 22 s, and played all 900 s with a share of 64%. |

**So the answer is no.** 10,000 boxes form, but at a twentieth of a core each they do not survive. Our 85 cores for them was half the truth.

- **Revocations.** Tries 2 and 3 both broke just after 90 s. We first blamed stolen time, but steal was flat at 5 to 7%. Try 3's first wiped box returned at 93 s, and packets
  went from 0.4 to 10.7 million a second. `Links._spread_revocations` greets every link, the direct ones too. About 160 wipes came with 558 million `Hello`s, against 135 million heartbeats.
  After the last wipe the share was 99.7%. We have no run without wipes. One every 4.5 s is a time-lapse, but one or two seem to have ended try 2.
- **No way back under load** is not traced. One suspect is that a hub which hears under two thirds pings every missing hub each 3 s. Shifts of long integers led try 1's profile, at 14%.
- **Memory.** A phone left 1.9 MB at the boxes, and took 0.25 MB itself, frozen and with its answers compressed. We did not measure the compression apart.

None of these is mended. The first thing to try is to spread revocations only between neighbours, and over a few seconds.

In try 3 one machine vanished before 600 s. We scored 79 slices with empty tables in its place. Answers from its devices then have no offer, which would explain false tags on 0.9% of answers,
and try 2, with whole records, had none. We did not check them one by one. One answer in 17 million was superseded.

The machines cost 647 core-hours. 91 went on a start with no build on them, and 39 on waiting for the vanished machine's files.
The first city was not played again, so its aim of 90 cores is unmeasured. 4,000 boxes with no phones took 85 here.
