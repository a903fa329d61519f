# One view of the fleet, and one token for every box

No command named a dead box, a page's preflight got 405, and each box had its own token, which also read `/metrics`.

## Gathering the boxes' states

Every hub already knows who is present, from heartbeats. Versions, editions, loads and certificates' ends had to travel.

| Option | Cost | Verdict |
| --- | --- | --- |
| In each hub's record | Each change of load or certificate goes to every hub, asked for or not | Reasoned, not built |
| Dial each box | 10,000 handshakes on a box that also serves | Reasoned, not built |
| Flood a request | A message on each link, and each of 10,000 boxes has over 200 | Reasoned, not built |
| Split the seats among neighbours | 19,998 messages for 10,000 boxes, counted in `tests/fleet` on a grid of stand-in links | Chosen |

A box that dies while it relays loses its column's reports for that one call. They show as `no report`, never as `down`.
The only cost at rest is that a phone names its version on each link that it opens.

## Tokens

A shared secret would let any stolen roadside box make tokens, so they are signed with Ed25519, and a box remembers the ones it has checked.
The limit is by `sub`, or a rider would fetch a new token to escape it. A stream would outlast its token, so it is refused.
