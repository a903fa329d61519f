# Pressure, and repair that is bounded

## The problem

After a 15 s outage, 0.4.0 stayed at 0% good. A slow hub was taken for dead, and the answer was
unlimited repair, in one queue with the signs of life. Routing had ten thresholds for being behind.
[A processor for each simulated device](simulated-processor.md) reproduced the collapse.

In throw-away prototypes no single rule was enough. One failure detector, one order of shedding and
one budget for repair together took that outage from 0.2% to 99% good, in about 30 s.

## The design

- `Agenda.behind` is the one signal. Signs of life and questions are handled on arrival, repair runs
  in slices from one queue, and a packet that has waited over a second is dropped.
- Suspicion steers questions at once and moves no state. A registration outlives its link.
- Requests for repair share one window, which is half a second divided by the measured round trip.
- Every retry doubles its pause, with jitter. Dials and pings have fixed budgets.
- A hub that keeps callers out says so in its heartbeats, and what that may hide is labelled.

## What each change gained

These were found by counting messages by kind during `python -m bench.triggers`, or in
[runs of 4,000 boxes](list.md). Each was judged on single runs, often beside other changes.

| Change | Before | After |
| --- | --- | --- |
| A lone phone sends one round of pings in each search, and slows down once any hub has answered | 20,000 pings a second kept the hubs behind, and the city stayed down | It comes back |
| The window follows the round trip, where it had been fixed | 32,000 phones that joined together collapsed 4,000 boxes | They joined in 105 s |
| No probes to retest a link that is not in use | 1,500 probes a second in each process of hubs | None |
| A hub's sweep probes no phone | A second dip, 50 to 60 s after an outage | Not measured by itself |
| Phones back off from a missing hub that answers pings and takes no call | Their pings starved it | Not measured by itself |
| News is delivered before refreshes, and only late news is overdue | 30% loss at one hub for 15 s left it unsteady for 130 s, on 4 of 20 seeds | Not measured by itself |
| A link that replaces a working one inherits its round trip | A slow hub got a fifth of the questions again | It is still avoided |

## What failed

- Letting a phone that had not joined call further seeds while it waited for advice. When all phones
  start together nobody has advice, so each brought more handshakes to hubs that were behind.
- Letting a full hub take experts that it has met. Each caller brings a summary to deliver. So a hub
  that is 200 ms behind now takes nobody, and labels. 0.4.0 vouched there.

## Left as it is

- Hubs that are half busy before the trouble, and surges, needed [more](coming-back.md).
- An idle phone that has lost all its homes learns of it at its next keep-alive, up to 28 s later.
  Random schedules with over 15 boxes therefore count the calm from then. With the earlier timing, 4 of
  1,600 were 95.6 to 96.9% good at the end, against a bar of 97%.
