# Phones on IPv6, and sockets that the system takes back

A network was all IPv4 or all IPv6, but Apple requires an app to work with IPv6 alone. The router compares hubs by address in dozens of places,
and addresses travel in rosters, advice, referrals and saved memory.

| Option | Verdict |
| --- | --- |
| A second address in each of those messages | Reasoned, not built. It changes every comparison, and the size of every network's packets. |
| NAT64 alone | Built, as the last resort. It needs nothing of the hubs, but not every network has a gateway. |
| Call on both families and keep the faster | Reasoned, not built. It doubles first packets, some of which carry a question, and the choice goes stale when the phone moves. |
| Both hosts in one address, `192.0.2.1+2001:db8::1`, split at the socket | Chosen |

A packet goes over IPv4, and over IPv6 only if that send fails. So IPv4 that has a route but is silently dropped is not worked round.

Sending and receiving one packet on loopback, compiled, in processor time (the best of 15 runs of 8,000, twice, on a busy machine):

| Socket | µs |
| --- | ---: |
| IPv4, in 0.6.0 | 4.1 to 4.3 |
| IPv4 | 4.1 to 4.2 |
| Both families | 4.2 to 4.6 |
| IPv6 alone, with the failed send | 5.1 |

## What the first tests missed

We guessed that the router needed no change but the pattern of a host, and answers did cross on loopback. Then we counted handshakes among six idle boxes:
one had 66 in 30 s. The others' seeds named both of its hosts, as a name with A and AAAA records does. Neither matched its address, so they called each in
turn, and each link replaced the last. A seed now matches either host, and the count is 0. By the same code, two seeds that name one hub by hosts that it does not advertise should still do this.

In the same trial a phone in its own network namespace had IPv6, then both, then IPv4, then another IPv6 host, with no notice. All 400 answers were vouched for.
NAT64 has met only a stand-in gateway and resolver.

## Reopening

iOS may take back a suspended app's sockets. We cannot see how that shows, so `woke` always replaces the UDP socket, under the same descriptor and on the same port.
Replacing a listener would reset callers in its queue, so it is replaced only if its port can be bound again. The test shuts both down on Linux. No phone has run this.
