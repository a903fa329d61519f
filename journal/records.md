# What a record must carry for a phone that sleeps

A running phone follows midnight, a new calendar and its own restore by itself. A keeper must be told in advance. Options that are
said to be rejected were reasoned about, and not built.

## A restored phone

It cannot know the zones in which it first deposited after its backup. Those deposits stood for a lease.

| Option | Verdict |
| --- | --- |
| Tell all hubs its mark, as a revocation does | Rejected. That joins its aliases at every box, and needs another list that all hubs share. |
| Withdraw from every zone | Rejected for a large city. Each restore would leave 160,000 withdrawals for three days, among 20,000 zones with eight keepers. |
| **Withdraw from the 2,500 zones nearest to those that it knows** | Built. On a larger map, `shared_until` also shows a whole lease from the restore. |

Random schedules then found a worse fault (40031 and 40044, with sleep). A record's number follows the hubs' clock, and counted on by one while that clock
was behind. After the clock had been put back, a restored phone repeated the number of its later record. Keepers gave a receipt, and kept the
other record for three days. The number now leaps at random, and a keeper that holds a higher one says so.

A record also outlasts the one that it replaces. A live record of 250 s used to replace a withdrawal of three days, after which an old disk revived the deposit.

## Midnight

A phone works out its next three midnights, and deposits the answers that will differ. Without that, the first waking of the day would move its
figures in all zones at once, in sight of any reader. With it, a trip that changes tomorrow's usual spread sends all its records at once, in sight of hubs alone.
A model of over 10,000 contexts is not worked out ahead, and changes when its phone next runs.

## Calendars

| A deposit is outdated if | Verdict |
| --- | --- |
| its edition is older | Rejected. A weekly map would label every sleeper. |
| its calendar differs | Rejected. So would next month's holiday, and every phone would deposit everything again. |
| **its calendar sorted some day of the year before it was sent otherwise** | Built. |

New roads need no label. A keeper holds a record whole, whatever its own map, so only a new *zone* is labelled, while its keepers are young.
One hole is left: an entry that lacks the zone drops the record. If it fails to take the edition for over two minutes, and the phone uses no other hub, keepers vouch without that offer.

## Sifting

This [lost deposits](bugs/622-popular-road-forgets-phones.md), and keepers no longer do it.

A row that has grown to 96 offers is cut down, and again after every 48 more. It keeps those whom some question would hear, those who would be heard if all of
them withdrew, and the 16 most confident of the rest. The others stay as bare confidences, so that a withdrawal also ends the label that it might cause.
In a test with 3,003 riders on one road, under 150 kept their figures.

Each keeper sifts for itself. One that sifted for its fellows would save traffic, but receipts would wait on it. A keeper whose table is not whole
sifts nothing that a running phone has told it, since it may soon serve only those. At first such a row was then left unsifted until it grew again.

## Renewals, and a stolen disk

A phone renewed all its records together, so they lay side by side in a keeper's file. Each record now has its own period, from 0.26 to 0.38 of the lease. That was
expected to be enough, and is not: what falls due overnight goes at the morning's first waking. A thief who has every box's disk, and reads
which records came together, links 77% of riders whose app runs every 10 minutes, and 90% if it runs twice a day. The figures alone link 43%. So a keeper also sorts its
file by key within an hour of a write.

## Outdated answers in random schedules

| Schedule | Cause | Mended in |
| --- | --- | --- |
| 20152, 40050 | A heal brought the asker to a hub that had been cut off from the change. The checker went by the asker's past. | The checker, which goes by the hub that replied |
| 20191 | One box was blocked from the others. The phone reached it, but had its receipt before it found that second side. | The phone, which looks for 10 s after a change while any hub is missing |
| 40025 | The only hub that had the change lost its disk, with no receipt given, and the phone slept. The promise speaks of hubs "still running". | The checker |
| 40242, 40311 | A hub gave a labelled reply within 0.1 s of a long pause. | The checker, which treats a pause as it does a cut. A change with a receipt is judged as before. |
| 40067, 40102 | The only boxes in reach were added while the phone slept. | A limit, which schedules count apart |
| 40271 | A wiped phone deposited under its new key before the old one's revocation had reached the keeper, and was pooled twice 0.25 s after the wipe. | A known issue, which schedules count apart |

A change that no hub has been told of is a limit of any design in which keepers answer for sleepers. To a keeper, a phone that erased and was frozen, or that can find
no box that it knows, looks exactly like one that sleeps. So does one whose only word went to a disk that was then lost. The rider has had no receipt, and is told `shared_until`.

`outdated consensus`, which was reported in sleeping cities, was the checker's guess at whose opinions were pooled ([the trace](fleet-share.md#outdated-consensus-was-the-checkers-mistake)).
0.6.0 still reports it twice on `asleep`, and can explain 366 other replies by no offers at all. Hubs now record each pool, and the guess is deleted.

## What a record shows in 0.7.0

| A record has | Notes |
| --- | --- |
| The phone's alias in that zone | It has no name, address or key. The hub that took the deposit knows those while the phone is linked, and stores none. |
| Its published answers there, whether or not anyone has asked for them | Road, hour, weather, kind of day and mode, with the rounded figures, the turns taken, and what will change at the next midnights. Where about 100 riders know a context, most are cut down to their confidence. |
| How new each answer is | The period of 14 days of its last trip. The exact day is sent if half of the trips are from the week before. It reaches the disk only if the answer lies 30% from the most confident one, as news of a change does. |
| The day on which it was sent, a rising number and an expiry | The last two, and the period of renewal, are shifted by a secret of the phone and the zone. |
| A seal | It lets keepers drop the record if the phone's key is revoked. From then on it would join that phone's aliases in an old copy of a disk. |

A record lasts three days at most after its phone last sent it. Withdrawn and lapsed figures are overwritten within a minute of the keeper's knowing. The alias stays until
the lease ends, so that no old disk can bring them back. A phone that is asked live deposits no times: its record has
each answer's confidence, count, age, day and exits, and the hubs that can reach the phone.

**Encrypt the boxes' disks, and guard their backups.** A disk shows every rider's answers, where a reader sees only the best. Riders' figures are alike from zone to zone:

| A thief with the disk of every box reads the figures, and | Of 200 riders with `hide_ends = false`, linked from home to work |
| --- | --- |
| nothing else, or numbers and expiries, or days | 43 to 44% |
| which records came together, if the app runs every 10 minutes or twice a day | 77 or 90% |

These are means over four simulated cities (`python -m bench.privacy.keepers --seed 51`). A file shows the order of arrival only for its last hour. Someone who controls a running box,
or compares copies of its disk, sees more. In a large city one box keeps only a few zones.
