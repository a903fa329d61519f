# Deputies, for when hubs are full

[Copies of hot zones](copies.md) replaced them after 0.6.0.

## The problem

In `weak-hubs`, 20 boxes can each serve 450 queries a second and 20,000 questions arrive. Refusing to
relay and linking phones to the whole ring gave 26.7% good in the simulator. A throw-away prototype
of deputies reached 95 to 97% on ten machines, but it did not count a deputy's asks as its hub's
load, never retired a deputy, and did not pace dials.

Counting those asks changes the design. Replaying the world's questions against its best experts,
one keeper for each zone needs about 4,300 asks a second in second 20, and four need 8,400. Some 60%
pass a home, and are load there too. The boxes can serve 9,000 in all.

## The design

- A hub that is full of questions about its own zones appoints its strongest willing phones. Each
  copies its table, and the hub refers each of its phones to one.
- A deputy runs the keeper's own code on the copy. Where a keeper would wait for an expert, it passes
  the query to its hub. That is an ordinary hop and ordinary load, so promise 2 needs nothing new.
- A hub lends each answer that it fetches to its deputies, and to fellow keepers for theirs. A lease
  is given by the borrower's clock, as of its last report, so time on the way only shortens it.
- A deputy is a witness. It vouches only while its hub's orders are under a second old, and it has
  watched its homes for 130 s with no idle time or pause excused. A phone that cannot is appointed
  last, and labels until it can. `spec/deputies.py` checks the rule.
- Among full hubs a phone only adds homes, until they cover the ring.

## What each part gained

Single simulated runs of 14 s on a small world: 250 devices and 15 more boxes, all 20 of capacity
180, at 7,000 questions a second. Each row changes the one before it, unless it says otherwise.

| Design | Good | From second 10 |
| --- | ---: | ---: |
| Deputies that ask their hub to renew leases early, with loans between fellows | 65.2% | 73.4% |
| (The same, with deputies' asks and queries not counted as load) | 85.5% | 98.3% |
| Nine homes in place of six, chosen by four times as many zones | 78.2% | 96.6% |
| (Twelve homes) | 81.3% | 97.6% |
| No early renewals: a deputy only passes queries on | 83.5% | 99.6% |

Single runs at full size, of 25 s but for the second, which had 14 s and another seed:

| Design | Good | From second 10 | Needless labels |
| --- | ---: | ---: | ---: |
| No deputies | 26.7% | 28.1% | 0.4% |
| Deputies with early renewals and opinions, and no loans between fellows | 30.1% | 34.5% | 8.7% |
| The last row of the small world | 75.8% | 86.6% | 40.6% |
| Loans that fit a packet, and six to nine homes | 70.2% | 79.1% | 3.7% |
| Homes only added, a smaller copy, and appointment by the hub's own zones (as built) | 87.5% | 97.6% | 2.7% |

As built, the first six seconds were 16, 32, 55, 73, 80 and 87% good, and no promise broke. There were
49 deputies. At the end two thirds of questions were answered by a deputy alone, and most misses were
queries that a full hub refused to take from its deputy. Boxes sent 0.6 to 3.3 MB a second on average.
The three changes in the last row were measured together.

Loans between fellows were not measured by themselves: they came together with giving up opinions
while the hub is full.

On ten machines, the whole 90 s of one world were 28.9% good without deputies and 94.9% with them, in
one run each. The first five seconds were 17, 26, 40, 54 and 58% good. The busiest box used 0.44 of a core.

In a later run on ten machines every phone had been idle before the rush, so none could vouch. Each hub
then appointed and dismissed all its willing phones in turn, and the run was 86.6% good. Trying only six
made it 91.5% on the same seed. Its first seconds were 16, 22, 32, 43 and 62% good, and 96% of good
answers were labelled.

## Wrong guesses

- Early renewals looked free, but each deputy of each keeper asked for the same one.
- Loans of 13 named answers did not fit a packet and fell back on the stream. Orders waited behind
  them, and 40% of good answers were labelled.
- Appointing by a hub's whole load let hubs that only relayed take all the strong phones.
- Advice that weighed load moved phones away from each hub as it filled, and so from its deputies.
- A cache of replies was rejected on the world's questions alone: of a thirty-second of them, 47% were
  still new contexts in second 10.

## Limits

- A phone that was idle in the last 130 s labels all that it serves as a deputy.
- Where only a few hubs are full, advisers that are not keep some phones away from them. Those phones
  go on through relays.
- A deputy asks for no second opinion while its hub is over 78% full. It weighs those that it is lent.
