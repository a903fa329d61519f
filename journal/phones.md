# Phones that sleep, move and are forgotten

All figures are from `bench.phones`, simulated, one seed a cell, unless marked. [Telling a freeze from lag](lag.md) came first.

## How long a NAT remembers

An idle expert sent every 28 s. Behind a NAT that forgets after 20 s it answered 73% of its asks, and
after 15 s 55%. Only the last option was built, so the others' figures are arithmetic.

| Option | Against |
| --- | --- |
| Every phone sends every 18 s | 200 wakings an hour in place of 128, and 1.2 MB a day, for a fifth of the phones' sake. |
| A hub says when the phone's outside port has changed | It is free, but many NATs give the same port again. So does the lab's, on real sockets. |
| A hub says when its asks went unanswered | It learns only by missing questions, and never learns that a longer period would do. |
| Try on a spare mapping, and keep the real ones fresh | No ask is missed. But some NATs keep one entry for all of a socket's peers, so it needs a second socket and session. |
| **A home calls back just before the keep-alive** | Chosen. A trial that fails leaves the phone out of reach for up to 8 s, once an hour. |

The call goes on the link's stream, so it is resent until it gets in. One that arrives after the phone's
own packet thus shows both that the NAT had forgotten and that the hub was alive. A lost packet or a dead
hub shortens nothing. A hub that has heard from the phone meanwhile does not call, and a phone that was
frozen ignores the result. Until a period has passed a trial, the phone uses it only during one, and
otherwise sends every 18 s.

| NAT | Asks answered, before | After | Wakings an hour, before | After |
| --- | ---: | ---: | ---: | ---: |
| 15 s | 55% | 99.9% | 128 | 277 |
| 20 s | 73% | 99.8% | 128 | 200 |
| 30 s | 100% | 99.9% | 128 | 129 |
| 60 s | 100% | 100% | 128 | 109 |

### The longest period

A phone behind a 20 s NAT must wake more often than before. Mobile links have a fifth of those, and the
rest at 60 s.

| Longest period | Wakings an hour, over that mix | Price |
| --- | ---: | --- |
| 28 s | 143 | 12% more than before |
| **33 s** | 127 | Offers are remembered 5 s longer, and a dead home or expert is noticed up to 5 s later. |
| 58 s | 90, by arithmetic | The same, by 30 s |

A phone tries 33 s only after an hour, since behind the common 30 s NAT that trial fails.

## The first question after a freeze

The question already had its whole deadline, but it could still be lost. Each phone was frozen 300 times
for each length, on mobile links, and each expert was asked once while frozen.

| Fault | Rule | Before | After |
| --- | --- | ---: | ---: |
| A hub drops a link after asking in vain for 8 s. A phone with no timer due did not know that it had been frozen, and asked on that link. | A probe that has waited 8 s in the socket ends the link. | 96% in time, for experts after 12 and 20 s | 100% |
| A phone frozen while it dialled took the waiting reply, though the hub had forgotten the call. | A reply that has waited 2.5 s is ignored. | 36 of 40 such phones answered, on city links | 40 |
| A phone judges its contact at each tick, so on waking it forgot the last probe's reply. That made the silence 6 s. | It first counts what it had heard when the freeze began. | 15 to 37% labelled after long freezes | 0.3 to 5% |

For the first, a hub could instead keep a silent phone's link for a whole period. That would also cover
a phone whose radio was off, which has nothing in its socket. But a dead expert would be given up after
41 s and not 11, so it was not built. An app that says `woke` covers that case.

## Notices

The first `notify` only probed each home. That is no help where the home has dropped the link, or where
the phone is backing off from its dials. After a minute without a network, `network_changed` gained
nothing: the median was 1.8 s either way. It now resumes all links at once if none was heard for 8 s, and
the median is 0.16 s. Probing first, and dialling only on silence, would save a resumption on live links,
but would lose a question that is asked meanwhile.

`will_sleep` could have said goodbye, so that keepers turn to the runner-up at once. But an app that says
it may run on for minutes, and its offers would then be out of reach while they still count. So it only
refreshes the links, and saves what a restart needs.

On real sockets, an expert was moved between two NATs with different addresses, on one machine with no
added delay. In eight moves, after up to 45 s without a network, the first ask after the notice was answered.
With no notice, one move took 18 s.

## Idle radios

A hub took the wait for paging for silence, and both ends took a waking for a round trip. A link that has
been quiet for 9.5 s now allows for it. The phone could have told its homes when its radio sleeps, but it
does not know either, and the packet would keep the radio awake.
