# Are the tests and checkers as strict as at `cc7a1dc7`?

[The last reading](retold-stories.md) ended there, and this one ends at `746fa6b5`. The router, its stories and the recorder went on changing together.

## Method

A model that wrote none of those changes read each line that was changed or deleted in `tests`, the lab's checker, recorder and simulator,
the schedules and the triggers. Where an assertion had become looser, the story was played again with the old one.

## Made strict again

| Found | Now |
| --- | --- |
| A route had to get 99% of its legs over a link that loses, repeats and holds up packets. After `6d2f469a`, one leg of 800 was enough there. | 99% again. With packets held for 200 ms that needed a sooner resend. |
| A volunteer's askers could fall back on their own answers in any number (`71a72813`). It was 1 in 110. | At most 5%, and none with deposits |
| A mutation of `Paths.leads_to` was dropped when its story no longer caught it (`c923358a`). | A test of that rule fails with the mutation. |
| The recorder takes a box's own record for hearsay until it has deposited in that zone since its start (`a71ab176`). A wiped box needs that, but nothing tested what remained. | Tested both ways. Hearsay is checked for its context alone. |

## Looser, for a sound reason

| Story | Change | Why it stands |
| --- | --- | --- |
| A silent entry is left | The phone must have its receipt, and need not be settled. | Settled also means that it dials nobody. The old assertion holds on seed 1, and fails on most of the next 19. |
| An expert restarts before a resend | Any ask may reach the new run. | The home no longer resends a query's ask on a new link. One visit is still required. |
| One packet of a query is lost | Only the links that the query crossed must last. | No other link loses a packet. |
| Sessions for second tries | 20, from 15. There are 16. | Each of two boxes allows 7 at once, and one more each second. |
| Experts on a retired road | Asked live, either of the best two may answer. | They are within 2%. |
| The last entry to come back | Asked live, it must be a home, and need not be the entry. | A live phone's homes are equals. |
| A live expert's homes | They may keep any of six zones, from five. | Homes follow the number of answers, and the six tie. |
| A blamed hub's new link | It may take 5 s to open, from 3. | That is the set-up, and it passes with 3 too. |
| A woken phone's one round trip | 6 boxes, from 12 | It passes with 12 too, and overdue timers now run first. |
| State under churn | Leases of 0 and 240 s, from three days | Deposits of three days cannot level off in 24 minutes. |

## Weaker

- An entry that is a live phone's only home gets that phone's answer with a needless label. It had none before `e7db9b8c`, which mended two missing ones.
- `lab check` does not judge receipts in a world that is played in parts, if returning boxes times listed boxes exceed 100,000. Its report says so.
- The story of often lost copies, asked live, reaches no volunteer on 6 seeds of 20, and fails there. Only seed 1 is played.

## As strict, or stricter

- `0fef1ccb` and `b12a3698` only add assertions and stories. The tests of large trips and of schedules in routes lost none.
- The recorder matches a receipt to its record by number, where it took the router's word for the time (`6cbce4b2`).
- The excuse for a new list ends once two thirds of the oldest and the newest list have met, which is no later than before.
- Stories that are now marked `long` still run in CI. Some new tests skip without their program, such as Chromium or promtool.
- The rival broker lost its tests of live asks along with that code, and has tests of deposits instead.
- The old operator's guide keeps its test. Its check of metrics' names moved to the alert rules.
