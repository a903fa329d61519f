# Wiped phones that were ready late

Two of CI's schedules had phones that took 5.05 to 5.7 s to be ready. In both, most of over 100 slow boxes had been wiped too.

**21279: the seed knew too few addresses.** It knew 38 of 179, and a roster needs a quarter. It asked one neighbour, which was busy and dropped
the request, and then waited 4 s to ask another. It now waits one epoch until it knows a quarter. Our first guess, that the neighbour's link had closed,
was wrong (`c30ad9b6`).

**21469: phones waited for turns that meant nothing.** A busy hub gives every ping a turn, so 66 searching boxes pushed a caller's turn 3 to 4 s away.
The phone then heard that the seed was free, and still waited. A phone now calls at once when a ping finds the hub free.

This schedule was played with other seeds for the network's delays. It has nine wiped phones.

| Design | Ready within 5 s |
| --- | --- |
| Before | 15 of 36 |
| **A phone calls a free hub before its turn** | 31 of 36 |
| That, and it pings its seeds every 0.5 s | 26 of 36 |
| That, and it never calls a seed that answered busy | 27 of 54 |
| All three | 26 of 54 |
| Boxes come before their turns too | 1 of 9 |

The runs vary from none to all nine, so those gaps were weak evidence. After an unrelated change, the chosen design gave 15 of 54.

**The seeds were busy with repair.** They were 100 to 850 ms behind for 4 s. By the simulator's prices, a quarter to a half of that time went on pages of `Changes`, which wiped keepers
pulled every second. And phones pinged only every 2 s, so they missed 1.5 s in which two seeds were free. `554b254e` has the variants.

| Design | Ready within 5 s | With a new phone pinging often too |
| --- | --- | --- |
| Before | 15 of 54 | 21 of 54 |
| **A keeper that lags by 80 ms pulls every 8 s** | 31 of 54 | **46 of 54** |
| No page is pulled again while another fetch is under way | | 9 of 36 |
| That, and a lagging keeper does not pull | 23 of 36 | 26 of 36 |
| That, and it answers no pull | | 25 of 36 |

The schedule passes, but with four of five other seeds for the delays, one to three phones are still late. So the crowd of [bug 79](bugs/README.md) remains a limit,
and any change of the router may fail 21469 again.
