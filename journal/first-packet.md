# A question in the first packet

## The problem

A phone that is silent at rest has no link when its rider asks, so its question waits for a resumption.
[resumption.md](resumption.md) left that round trip in, believing that only nonces kept through restarts could stop a
replay. RFC 8446, section 8, needs no disk. But TLS only promises that the *handshake* is taken once, and leaves the
client's own retry to the application. Here a second delivery is a second visit, whatever caused it.

## What it gains

`python -m bench.node.sessions`: 5,000 questions over a city link, in virtual time. Only handshakes are resent there.

| | p50 / p99 | No reply | Bytes | At the hub, two runs |
| --- | --- | ---: | ---: | --- |
| After resuming | 94 / 195 ms | 112 | 728 | 56 and 66 µs |
| In the first packet | 50 / 146 ms | 57 | 967 | 60 and 59 µs |

The extra bytes are padding, which earns the room to reply to an unproven address.

A hub that has the answer sends `RESUMED` and the reply together, and half of the time the reply arrives before its keys.
Without keeping such packets, 1,496 of 3,000 questions had no reply to their first try. With it, 27 had none. The lab draws each
packet's delay alone, so a real path will reorder less.

The simulator's wire uses the same `Guard`. Given the same delays, it gave the same wait as the real wire for each of those
3,000 questions. Its `RESUME` stays at 220 bytes (580 with a question), though the real one is now 271 (607), because a
change would reshuffle the fault schedules. Schedules 0 to 23 wrote the same 792 files before and after.

## Four ways to deliver twice

These were found by reasoning about the RFC's plain design, before it was built. Each is now a test on both wires.

| The plain design | What goes wrong | What was built |
| --- | --- | --- |
| Judge the age by the hub's wall clock, and take nothing for one window after a start | A box that restarts with its clock set back passes through the same seconds again, with no nonces | The hub's own steady clock, and a random epoch for each run |
| Decline a stamp that is not fresh | A phone's clock jumps ahead 40 s. The question is declined and sent again. A replay 40 s later is fresh. So too for one declined for lack of room. | A declined nonce is barred. When the bars are full, a new epoch stands for them all. |
| Send again whatever was declined | The hub takes it, its reply is lost, it restarts, and it declines the resent `RESUME` | The hub says how far back it remembers. A dial that is older does not send again. |
| Send again after `NO_TICKET` | That packet can be forged, and the first one let through later | `FINISH` repeats the stamp, and `DONE` has the verdict |

The epoch has a price. After a hub's restart, each phone's next question takes two round trips, however much later it comes.
The RFC's design pays that only for one window. A start counter on disk would not help, since disks are restored. The phone
saves its new ticket then, or each cold start would pay again.

Six faults were put into `Guard` and `fate`, one at a time. The tests caught five. They missed bars that overflow with no new
epoch, which has its own test now.

## What was left

- A question that is taken opens its session at once, and so replaces the hub's older link to that phone. Waiting for the
  phone's next packet would need a reply path with no link. A straggler from a failed dial can therefore end a live link,
  once. `GONE` mends that ([quiet-sessions.md](quiet-sessions.md)).
- A resent `RESUME` has the same bytes, so the time left that its question names is too long by the wait.
- A clock that is wrong by more than a day may void tickets or certificates, as before. That costs time or the link, but
  never a second delivery.

## Freezing the handshake

Notes were fixed structs, and a grant was a secret and then "the rest", so neither could grow. Both are MessagePack arrays now.
Links used to stop at an unknown frame, and lose the rest of its packet. They skip it now.
