# Fewer homes, and the busiest box

## The problem

On real machines, with 320 boxes and 160,000 phones joining, handshakes were 38% of all work. A join took 4.1 of
them, and up to seven pieces of advice. The busiest box had 16,220 links against a median of 753. It fell behind,
and took the network with it. In play, a resting phone opened three links to check in, and each question came
with two requests for advice.

Three homes by knowledge had been chosen for 20 boxes, where every phone is an expert. In the city half are not,
and nearly all know the centre.

## The rules now

| A phone | Has |
| --- | --- |
| That is new | One home. Among far keepers it keeps one of the phone's zones, drawn with odds of 1/n², where n phones have named that zone to the adviser. |
| That its agent calls an expert | New advice, by the zones where it is one. It keeps its agent and [adds two](#a-third-home-for-every-expert), keepers first, and more if they earn it. |
| Among up to 128 hubs | Three also if it only asks often. A home then keeps a 32nd of the ring or more, so a third saves an asker hops. |
| That rests | No link. If its home is silent for 70 ms while a question waits, it also resumes with its seed. |
| Whose advice passed no keeper over | No more advice for 15 to 30 minutes, unless something goes wrong. |

## What each change gained

Simulated, with 140 hubs and 1,000 phones, of which 73% are experts. Each row takes out one rule, in one run. Packets are
those to and from phones. A join counts its first 40 s, and a phone asks once in 100 s.

| Without | A join: packets | Full handshakes | Advice | An idle minute | A question |
| --- | ---: | ---: | ---: | ---: | ---: |
| Nothing | 58.9 | 2.74 | 2.0 | 5.8 | 26.2 |
| Advice that lasts | 74.0 | 2.77 | 7.2 | 8.1 | 26.4 |
| One home until it is an expert | 69.5 | 3.53 | 1.9 | 5.9 | 26.6 |
| Two homes among over 128 hubs, and not three | 69.1 | 3.40 | 1.9 | 7.4 | 26.4 |
| Four questions before it links to all, and not two | 58.9 | 2.74 | 2.0 | 5.8 | 27.2 |
| A check-in that waits 0.5 s for its agent | 59.0 | 2.74 | 1.9 | 5.9 | 26.3 |
| Further homes reported together | 59.1 | 2.76 | 1.9 | 5.8 | 26.0 |
| All of these, and the beacons' cheaper tick | 88.7 | 4.07 | 6.4 | 8.8 | 27.9 |

The last two rules gain nothing here. One is for resumptions that take over 100 ms, and the other for three homes
among neighbouring keepers, where it saves a report to each.

`python -m bench.network.costs`, where 92% of phones are experts, gives 143 packets for a join's first 15 s, against 167
before these changes and those to [cut-offs](cut-offs.md). With `--hubs 512 --phones 2000` it gives 144, against 152. The
aim of 100 is missed. Most of those packets carry offers between hubs.

| What is left, in packets | |
| --- | --- |
| A join | 15 for handshakes, 11 beacons, about 33 for greetings, advice, the summary, keep-alives and acknowledgements, and 44 between hubs |
| An idle minute | 5.8 with its homes, nearly all keep-alives, and 25 between hubs. It has two ticks. |

On real machines, with the first three rules together, a join took 2.66 handshakes and 2.6 pieces of advice. The busiest
of 512 boxes had 3.6 times the median's links.

## Which homes, in the whole city

A throw-away static model: 2 million phones with the generator's commutes, 50,000 segments and 4,000 hubs, with
confidence taken from trip counts. 45% are experts, in 3.5 zones each. The shipped adviser placed 100,000 of them,
and could see no crowds. Asks were weighted by the generator's demand, and 120 s of them could earn links.

| First home | Handshakes a join | Busiest hub's links, over the median | Its summaries, and the median | Straight asks |
| --- | ---: | ---: | ---: | ---: |
| Three by knowledge, as before | 4.73 | 22 | 22,000 and 220 | 65% |
| The seed itself | 1.50 | 3.0 | 880 and 500 | 56% |
| A keeper of the least-named zone | 2.45 | 4.7 | 3,540 and 400 | 81% |
| Of a zone drawn with odds of 1/n | 2.45 | 4.9 | 2,540 and 440 | 79% |
| **With odds of 1/n²** | 2.45 | 4.0 | 2,360 and 460 | 79% |

The first two rows have the old limits on further links, and the rest the new. Staying at the seed is the cheapest
join, and was built first. But an agent pays for each zone that any of its phones knows, for as long as they run,
and a random hub's phones know most of the map. That was estimated at 50 cores, against 10 for the handshake.

| Further links, each by itself | Straight asks | An expert's links |
| --- | ---: | ---: |
| **As shipped** | 79% | 2.16 |
| One for each 100 of capacity, as before, and not each 25 | 62% | 2.12 |
| Earned by six asks through a home, as before, and not three | 76% | 2.15 |
| Never earned by asks | 58% | 2.13 |
| Earned by about half the knowledge | 83% | 2.47 |

A few heavy commuters are the best for most contexts, in all their zones. So the limit on links mattered, and
giving every expert more did not: 3.3 links each, under the old limit, gave 55% where 2.1 gave 43%.

## Clustering in a new network

In `rush-hour`, a phone shared 2.2 to 2.8 times as many homes with a similar phone as with a random one, where
0.4.0 had 3.5. The first advice goes by the few hubs that have started, and a move then had to gain 30%. A poor
second or third home seldom costs that much. Any trouble in the first rush also banned moves for 130 s. Before
`init` a move now needs 3%, and trouble does not count.

The start of one world, simulated, one run each:

| Start | Before | With one home first, and no ban | And a move for 3% |
| --- | ---: | ---: | ---: |
| All together | 2.66 | 2.46 | 3.40 |
| Processors at 0.3 of the speed | 2.31 | 3.02 | 3.63 |
| Most boxes start among the phones, over 12 s | 2.93 | 3.01 | 3.89 |
| Eight boxes stall for 6 s | 2.88 | 2.87 | 3.69 |

The price is about 40% more deliveries while a small network forms. After `init` the 30% stays, or phones would
follow every change in the hubs' crowds.

| Simulated, one run each, with other changes of the same hour | Good before | Good after | Clustering before | After |
| --- | ---: | ---: | ---: | ---: |
| `rush-hour`, 20,000 questions a second for 5 s | 99.99% | 100.00% | 3.06 | 3.59 |
| `no-fog`, 15 s | 99.73% | 99.57% | | |
| `two-fog`, 15 s | 99.48% | 99.47% | | |
| `weak-hubs`, its first 12 s | 70.6% | 69.1% | 2.25 | 3.46 |

## A resting phone whose home has died

Simulated among 140 hubs, of which an eighth die. Each resting phone that has lost its home asks once, 20 in all.

| It turns to | Median wait |
| --- | ---: |
| Its spare after 100 ms, with a whole handshake | 280 ms |
| Its seed too, with which it can resume | 252 ms |
| **Its seed after 70 ms, and the spare after 210** | 233 ms |

A phone that has restarted has forgotten its seed, and turns to the spare.

## After a great loss

In the whole city, losing 250 boxes brought 250,000 views and 10,000 more handshakes a second, from the third second to
about the tenth. Hubs fell behind, and the worst 5 s were 61% good. Three rules followed. Each has a story, and
[the city's later runs](city.md) have them together; they were not measured apart.

- A phone names its former homes. While under a tenth of over 100 hubs are missing, it is sent no view for any others.
- Nor for its home ceasing to be steady, since the home labels its own replies.
- A phone that has a home left waits up to an eighth of a second for each missing box before it replaces the other.

## Wrong guesses

- That crowding or luck broke the clusters. A softer penalty for crowds, and ties broken by zone, gave 2.2 to 2.5.
- That an adviser should expect a crowd at every home that it names. It counted a phone's own spares, and so moved
  that phone's agent a moment later.
- That all phones should take the least-named zone. A quiet zone beside a main road then gets everyone who passes.
- That a phone's tick would come soon anyway. Once it did not, two things that had no timer waited for a keep-alive:
  advice after a home had failed, and a report of homes that had been put off.
- That a tick's homes stay open throughout it. A phone that left its seed went on to probe that seed, and
  heard nothing. On mobile links a third of rare askers' first answers were then labelled, against 1% once mended.

## Left as it is

- In the whole city 64% of asks went straight to the expert, where the static model gave 79%. We have not found why.
  More links would raise it, at the price in the table.
- The seed still costs a handshake. It cannot advise before one, since the weights tell where a rider drives.
- A roster is 2 kB, once. A dial to an advised home knocks first, which is two packets.
- A new phone watches its home for 31 s, as if it had just asked, which is 11 packets.
- A dead home stays a resting phone's spare until its next advice.
- A phone that cannot reach its keepers tries them again whenever it has forgotten that, and moves meanwhile.

## A third home for every expert

Schedule 20369 ended with 164 good answers to 173 questions, and needs 168. Of its 130 boxes, 63 die at 48 s. Among over
128 hubs an expert had two homes. The third had been weighed only as a way to save hops, and not as a spare.

| Misses | When | Cause |
| ---: | --- | --- |
| 5 | 64.3 to 69.2 s | The idle experts `p7` and `p40` had each lost both homes, and their next keep-alives were due after 72 s. Their NATs let no other box in. |
| 3 | 66.5 to 69.8 s | Their own questions, by which they found out. Each had a new link 0.75 s after it first asked, and a new agent 0.8 s after that. |
| 1 | 67.2 s | A phone with no link took 0.31 s to get one. |

So each was away for over 19 s, and all but 1.6 s of that passed before it sent anything. Version 0.6.0 has the same weakness, and passed at the limit.

| Option | Verdict |
| --- | --- |
| Condemn a home sooner, or dial several boxes at once | Not built. It could save about a second, and one miss. The other home is probed at once already, and only boxes that answer a ping are dialled. |
| Appoint the new agent without waiting 0.5 s for the second dead home | Not built. It is real waste, of 0.7 s, but no miss fell in it. |
| Stagger the homes' keep-alives, or expect beacons between them | Not built. It would halve the wait, and double the radio's wakings. |
| Choose homes that do not share a fate | No gain here. 25% of experts lost both, which is what chance gives. |
| Three homes for an expert in a city of any size | Kept. Nothing changes up to 128 hubs. |

`tests/sim/test_stranded_experts.py` has 130 boxes and 300 idle experts behind NATs, and half the boxes die. The first four rows
are means and ranges over seeds 1 to 18. The last two are from 140 idle seconds of seed 1.

| | Two homes | Three |
| --- | ---: | ---: |
| Experts that lose every home | 74 (61 to 87) | 35 (17 to 53) |
| Those with no link after 15 s | 36 (29 to 42) | 18 (7 to 24) |
| Mean time with no link, over all experts | 3.8 s (3.1 to 4.4) | 1.9 s (0.8 to 2.6) |
| The longest | 31 s (29.5 to 31) | 31 s (29 to 32) |
| Radio wakings an hour | 129 | 129 |
| MB a day | 0.58 | 0.74 |

The schedule now misses only the last question in the first table. The change halves the odds of being stranded and does not shorten
the wait of a phone that is, so [bug 79](bugs/79-failing-schedules.md) stands, and another seed can still fail in this way.
It also gives back most of what two homes saved at a join: 2.74 handshakes against 3.40, [as measured above](#what-each-change-gained).
That was not measured again, in the simulator or on real machines.

The third home moved the phones of `test_a_city_of_many_hubs`, and a row then held seven offers where the test wanted six. Traced: one agent
had taken over an expert, and held cut-offs from a second before the row filled. Cut-offs under 30 s old are meant to let one more offer in, so
six had been luck. The test now finds such agents beforehand.
