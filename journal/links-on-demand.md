# Links between boxes, made when needed

## The problem

An entry must reach a keeper in one hop, since a second try has only three. So a box used to dial two keepers of every zone ahead of time, and relayed through a grid of neighbours until it had.
Among 10,000 that was 3,303 links, which took 19 minutes to open. Each box that went absent cost a third of the city a handshake.

## The options

| | Idle links among 10,000 | A first question | Why not |
| --- | ---: | --- | --- |
| Links ahead of time, and the grid | 3,514 | 8 ms, or a hop more | The cost grows with the city. |
| A key for each pair, and data in the first packet | None | 8 ms | Not built. It loses forward secrecy, and a replay after a restart is a second visit ([hole 9](cells.md)). |
| **Dial when needed, with the usual handshake and tickets** | **27** | **25 ms with a ticket, 34 without** | |

The 27 are a box's neighbours and its fellow keepers (`python -m bench.network.one_box 10000`). Times are from the entry to the keeper and back, simulated, with boxes 4 ms apart.

## The rule

- A hub dials another that is present and is no neighbour, when a question, an ask or a letter needs it. All who wait for that hub share the dial.
- Nothing is sent until both ends have greeted. So the dial shows that the keeper is alive, and no first packet has a question. A try that needs a claim still pings.
- A link to any of a zone's keepers is better than a dial, since a ping costs a tenth as much. So a busy box soon has links that cover every zone.
- A link that has been quiet for a second is pinged before a question goes on it. It has no heartbeats, so its far end may have restarted unseen.
- A question is sent on one link. If that ends, the try has failed, and only the asker's second try can mend that.
- If a dial takes longer than its slowest recent ones, about 50 ms, two more keepers are dialled at each step, and last a detour is tried.
- A hub that has failed a dial is reached by a detour for up to 100 s. It is dialled again meanwhile, with no question waiting.

Detours stay because the contract counts boxes as reachable by any chain under `block`. The first step is a neighbour that says that it has a link there, or else the one that brought word of that hub.

## How long to keep a link

`python -m bench.network.dials --rates 2 5 20 --kept 5 30 120 600`: one box among 10,000, with zones asked about evenly, which is the worst case. It takes as many calls as it makes, and has its tickets.
Each cell is one run: dials a second; ms of a server's core a second, questions included; GB a day; links held. The times are the simulator's prices.

| Kept for | 2 questions a second | 5 | 20 |
| --- | --- | --- | --- |
| 5 s | 2.0; 2.6; 0.37; 38 | 4.7; 6.1; 0.89; 96 | 15.5; 21.3; 3.0; 302 |
| 30 s | 1.8; 2.4; 0.34; 124 | 4.1; 5.4; 0.79; 293 | 9.6; 14.4; 2.1; 781 |
| 120 s | 1.4; 1.9; 0.28; 391 | 2.6; 3.8; 0.56; 737 | 3.0; 7.2; 1.1; 1,465 |
| **600 s** | **0.6; 1.1; 0.16; 1,075** | **0.7; 1.7; 0.26; 1,557** | **0.2; 4.4; 0.69; 1,873** |

With Zipf's law over zones, 600 s gave 0.4 dials a second at either rate, and 717 and 1,656 links. With no tickets, as in a box's first minutes, 120 s cost 5.4 and 12.8 ms a second.

Links are kept for **600 s**. An idle link sends nothing, so it costs only memory, and the count stops near 2,000 once every zone is covered. At 20 questions a second that takes a third of the processor time of 30 s.
No run held any of these links ten seconds after that time had passed.

## What failed, and wrong guesses

- **A question overtook its own link's greeting,** since casts are written before the stream. The keeper dropped it as a stranger's, and three of eight keepers missed a deposit's first send. The greeting is now flushed first.
- **Dialling again when the next question came.** Under a lasting block, one ask in every five seconds would wait for a dial that must fail.
- **Any neighbour as a relay for an ask.** Where all boxes are neighbours, one that lacks a link cannot dial it, and the ask used up the question's hops. Where they are not, the opposite rule left an expert with no way at all.
- **A new list gave links on demand a seat among the neighbours.** The links that were made ahead of time had the same fault.
- **A plain mean of how long dials take.** After one deposit had dialled a hundred keepers, a dead keeper was waited for 96 ms. Dials in a burst are now left out.
- **A mean that fell at once.** On slow boxes a full handshake then outlasted it, so a question dialled keeper after keeper, which slowed the handshakes further.
  With `bench.network.slowdown --boxes 160 --seconds 20`, going by the slowest recent dial answered 99.8% from 10 s after the slowdown, against 99.3%. That is one run each, and the first also dialled at most five keepers.
- That 30 s would do. It was the study's figure, for links that cost no handshake.

## Not measured

- Real boxes among thousands, and boxes on cellular links, where three round trips will not fit the deadline.
- The memory of 2,000 real links. A restarted box keeps only its 512 newest tickets.
