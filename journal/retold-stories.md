# Are the fault stories as strict through the new router?

## The problem

The first router was deleted after `da5e7db8`, and its stories were retold by the authors of the new one. The checker and the schedules'
verdict changed at the same time. Passing tests then show nothing until a reader who wrote none of it has compared old and new.

## The method

Of 2,314 test functions, 1,803 were unchanged, 327 changed, 14 moved and 170 renamed or deleted. Each changed or deleted one was read. Then:

- Suspect stories were played again with their old fault, wait or limit.
- Old stories that now run only with deposits were played with `deposit_s=0`, since a deposit can answer for an expert that nobody reaches.
  Of 214 cases 29 failed. Most of those are about deposits or a silent radio. The rest are in the table.
- Bugs were planted in the router and in scripted runs.

Most deleted tests were about the insides of cut-offs, nudges, NAT trials, stale answers and `labels.py`. Their faults are still told, with the rider's verdict.

## What was mended

| Found | Now |
| --- | --- |
| The story of a hub that keeps callers out had become an expected failure. 0.6.0 labelled 80 poor answers of 80, and the new router none. | Labelled again among up to 100 boxes |
| Any later restart of a hub excused a sleeper's old opinion for good. | Excused only if the hub had under 11 s to learn of it, or has lost its disk |
| A revoked phone could be pooled for ever, and a hub could leave an expert out of `served.csv`. | `lab check` catches both |
| No story had a volunteer on another edition. The story of turns in a rush reached no copy. | `tests/sim/test_odd_copies.py` |
| Stories of standbys, rosters and resends had no live expert. A held-up copy no longer met a restarted expert. | `tests/sim/test_asked_live.py` |

## What is still weaker

Several of these were [later restored](bugs/978-live-experts-are-served-worse.md).

| Story | Before | Now |
| --- | --- | --- |
| An idle expert is blocked from all but a box that has moved | Safe 43 s after the move | 70 s with deposits. At 43 s labels are missing on 5 seeds of 5. |
| An idle phone hears of a standby, or of a revoked hub | 43 s, and 30 s | 70 s with deposits |
| An idle live expert's traffic | Under 1 MB a day | 10 MB. The limit is asked only of phones that deposit. |
| All of a zone's keepers restart | Offers are back in 2 s | 6 s. The story of two questions with one id also waits 10 s after its restarts. |
| A live expert's radio dozes | Its earlier answer, as `stale` | The runner-up, or a refusal |
| The keeper's last reply is lost while it waits for a live expert | The runner-up's answer | A refusal. The story has lost that fault. |
| Both live experts who outvoted the best one die | Every question is answered | The first two may time out |
| A willing phone is blocked from all boxes, and reaches only other phones | It gives 60 answers of 60 | Its deposit does. Asked live it gives none, and the poorer ones are labelled. |
| A near equal stands in for a dozing expert | 90 ms | 200 ms |
| A phone goes back to a hub that was silent | 51 s | 150 s |
| A hub floods a keeper with 1,000 requests | Under 150 replies | Under 500, and only on a slowed processor |
| The largest share of zones, among 1 to 5 boxes with willing phones | 30% | Not tested. Phones keep no zones beside a box. |
| `init` on real nodes, in the tests of editions and calendars | Called on the first box | Called last, since a box that starts much later labels for two minutes |

Two more hold only with deposits. Asked live, a phone resends all 20 questions to a silent hub, and not 3, and takes over 1 s to leave a deaf home.
The story of homes that die in a cut plays 8 of its 32 seeds live. The other 24 passed once, and take two minutes.
The standby's story also passed once at its old 43 s.
The story of an expert that restarts between an ask and its resend no longer insists that a resend reached it.
The simulated app tells the router of every question that is already out of time. A real node does so only for one that has waited over 1 s.

## What is excused beyond the promises

Most of these were [later taken back](excuses.md).

`lab check` defines a missing label as 0.6.0 did. It is more lenient than the promises in one new way. After a hub that was down, or has lost its disk,
is back, a change is overdue there only once its device has run through a calm second. A change that has a receipt is still judged strictly.

A random schedule also passes with these breaches, which `lab check` reports. It counts each under its name.

| Breach | Excused if | Could a design do better? |
| --- | --- | --- |
| A late receipt | Two thirds of the old list have not heard of the new one | [No](late-receipts.md) |
| A late receipt | It would not be due with each starved device, or each with 60% loss, cut off | Not always. But the excuse covers the whole fault, whatever got through. |
| A late receipt | It needs a box that the phone cannot have heard of | [No](bugs/86-box-never-heard-of.md) |
| A superseded or outdated answer | Its phone has no receipt, and has not since run for 2 s in reach of that hub and of a founding box | Not if it told nobody. It may have told another hub in less. |
| A device that is pooled twice | It was wiped within 2 s | Probably, so this is a known issue |

From `97da39f2` a missing label was also excused if a phone had under 10 s in which to hear of a new box. That was taken back.
The warning `unexplained_ask` is off in all zones during a schedule's surge and for 20 s after it. A keeper may lawfully ask unprompted.
The privacy check does not read the figures that a deposit sets ahead for midnight.

These excuses hid none of three bugs that were planted in the router, in schedules chosen for their heavy loss or stalls.
Keepers that ignore a withdrawal failed 5 of 6, keepers that ignore revocations 5 of 6, and an entry that gives no receipt while a box is missing 3 of 3.
The two that passed used no excuse.

## A wrong guess

The first check of `served.csv` compared a consensus with the hub's last record for that query. A hub that serves a query twice makes two,
and 7 true replies were called false. It now takes the largest.
