# Phones whose network blocks UDP, and apps with no Python

## The problem

On a network that drops UDP every question was refused, no erase got out, and the status said `ready` with no warning.

## TCP

| Design | Why not, or why |
| --- | --- |
| One connection to a gateway box, which passes packets on over UDP | Fewest connections. But a box would send strangers' packets to other hosts, and the phone would reach what the gateway reaches, which the label rule does not expect. Not built. |
| Questions and erases as HTTPS calls | A second path for deposits and receipts, with its own promises. Not built. |
| **The same packets, on a connection to each box** | Nothing above the socket changes. A box whose port is shut is a `block`, which the promises cover. |

The port is one setting for the whole network. To send it in the directory would not help a phone whose first start has no UDP.
Listening by default on the number of the UDP port was rejected: the lab and some operators give that number to HTTP.

**When to turn to TCP.** Only calls count toward silence, since a running hub answers each, while an acknowledgement rightly gets no reply.
A packet goes by one path only. A HELLO sent by both would earn two cookies, each good for one address. UDP is probed with knocks instead.

**Late packets.** The first version lacked the sender's clock. TCP delivers what was sent before a cut, and on UDP the kernel's timestamp tells a frozen phone how old a packet is.
So each packet now has its sender's clock, and a late one is dropped. Its lateness is not passed on as the box's lag, or one phone's bad link would make a box shed others' questions.
A second reader found that a connection's first packet was never late. A phone now judges it from when it connected. A box cannot, so one that was paused reads it as if the network had held it up.

One run, uncompiled, with three real boxes and a phone in its own network namespace, a round trip of 50 ms, and `nft` dropping UDP. Questions went over HTTP, which gives up at 300 ms.

| Case | Answered | First | Median |
| --- | ---: | ---: | ---: |
| UDP | 40 of 40 | 57 ms | 55 ms |
| UDP is blocked just before | 39 of 40 | refused | 55 ms |
| After a restart, and after 100 s frozen | 40 of 40; 10 of 10 | 57 ms | 57 ms |
| Its box is killed | 40 of 40 | 262 ms | 56 ms |
| Its box is paused | 39 of 40 | refused | 56 ms |

A route of 80 legs took 197 ms, and an erase had its receipt in 0.4 s. Loss on the TCP link, a real carrier and a box with thousands of connections were not tried.

## The TypeScript client

The old example tried each box in turn. A silent box may already have passed the question to a keeper, which would then get it twice. That breaks promise 2.
The client now pings first, and sends a question once. It pays a round trip for that, and loses a question that is on its way to a box that fails.
To send a second try that names the first box, as a phone does, would save both. It needs a new public call, and was not built.

A browser asks leave for each new URL, so `GET /v1/ask` took two round trips for every question. The client uses `POST /v1/ask-many`, whose leave lasts two hours.

## After 0.9.0: a choice for each address

Independent testers found nine faults in the first design, from [3121](bugs/3121-one-silence-chose-tcp-for-all.md) on. One silence moved every address to TCP, and every wait suited only a quick link.

| Choice | Why not, or why |
| --- | --- |
| Send only calls by both paths | A reviewer tried it. With the boxes down, a relay gave 16 answers of 45. |
| Start on TCP alone if UDP was blocked last time | A phone whose next network blocks TCP would stay offline through restarts. |
| **Both paths while UDP is in doubt, and TCP alone only while that address answers there** | A wrong doubt costs a connection and some bytes, and never a packet. So the block can be remembered too. |

The fear of two cookies was unfounded. A hub repeats its WELCOME for a dial's second HELLO, whichever address that comes from.

**Large packets.** Small packets end any silence, so a path that drops only large ones needs its own test. After losses a phone sends a knock of 1,200 bytes, and a box pads its cookie to match, which tests both ways.
To turn to TCP at the first loss would have moved every phone on a lossy link. A box of 0.9.0 does not pad, so with it only the way up is tested.

**Late packets.** They were judged against the quickest, so a slow link's own queue made all of them late. They are now judged against the last that was taken. A queue grows a packet at a time, and a cut adds its length at once.
Bounding the kernel's send queue was not built: it would drop the replies to a long route, and the queue's cause lay above, in [the pace of a deposit](slow-uplinks.md).
