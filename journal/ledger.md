# One ledger of what a device has out

## The problem

Independent tests found a dozen ways for an erase to be confirmed while keepers went on serving the answer, or for a phone to trust
a deposit that was gone. In each, the device worked out what it had sent from what it was now: its present map, its backup's
controls, its role. The node kept a second account beside the router's.

A seeded state machine over a real phone and box showed the family. On 0.7.0 it failed 2 of its 8 seeds of 25 steps, before it had the step `reinstall`.

## The rule

`routing/depositor/outstanding.py` believes at least as much to be out as keepers hold. A record goes only once its row has its number and lease, and
no receipt for anything else. Whatever may have lost rows is one state, a *lost past*: a restore, a wipe, another folder, a stop on a full
disk, a release with no ledger, or a keeper's word that a new phone is not new. The answer to each is to sweep every zone.

## Choices

| Question | Chosen | Not chosen, on paper |
| --- | --- | --- |
| How a full disk says that the ledger is behind | Rename the file's note. | A second file needs a migration. A marker file needs room. |
| When a sweep is over | Once the device has met hubs with no newer map. | At the last receipt: a suspended phone would leave before the edition came. |
| Zones that are off the map | Owed until that same moment, and then forgotten. | Saving the register in each row does nothing for rows of 0.7.0. |
| Numbers after a lost past | Lead the hubs' clock by half of the time left. | Waiting for a receipt from a whole table makes receipts late. A fixed floor repeats a number once a zone is forgotten and used again. |
| Numbers after a crash | Save each before it is sent. | Reserving a range puts every restart ahead of the clock, which a later restore cannot outbid. |

## The cap on sweeps

0.7.0 swept 2,500 zones, and said so in the status for three days. We first lifted that only where a past was certain. That left every
reinstalled phone on a large map unable to confirm an erase. And once every upgrade from 0.6.0 had to sweep, even the cap was too dear:
1,000 phones on 576 zones would have left 2.3 million withdrawals.

So a device that only guesses marks its withdrawals as *blind*. A whole table that has nothing of that alias confirms one and stores
nothing. The entry takes the mark off if any hub has been away, since that one may hold a record with no receipt ([bug 1022](bugs/1022-stand-in-revives-wiped-phone.md)).

By arithmetic, a sweep of 20,000 zones sends about 1 MB. If the past is certain, it also leaves 160,000 withdrawals for three days, with eight keepers a zone.

## Wrong guesses

- A change that had its receipt was to reach a second side as an ordinary resend. A withdrawn zone is forgotten at its receipt, so there was nothing to resend. The record itself is kept for 10 s, as before.
- Three new stories passed on 0.7.0 as first written, and so showed nothing. Each was changed until it failed there.
