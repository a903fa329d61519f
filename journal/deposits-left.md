# What is left before the router for deposits replaces the first

[deposits.md](deposits.md) says what is built. These parts touch mostly different files, so they can be taken side by side.
A seed is played by `python -m bench.deposits schedules SEED --keep DIR`, with `--sleep` from 30000 on.
Unless it says *traced*, a cause is read from the schedule's faults and the time of its first breach.

## 1. Late receipts (`rule.py`, `pki/hublist.py`, `lab/check/receipts.py`)

They fail one schedule in seven. Of the 25 among 172:

| Count | When | What is needed |
| ---: | --- | --- |
| 15 | After a box was added or retired (20056, 20076) | Two thirds are counted on every list in use, and the checker counts on the newest. So a retired box is missing for 31 days, unless it is said to be switched off: **retire over a third, and receipts stop for a month.** Let a retired box that still runs go on voting. |
| 7 | Hubs are blocked from each other (20041) | The phone reaches two thirds of them, but no hub does. Either the phone gathers the receipt from several sides, or the promise must ask that the hubs reach each other. |
| 3 | Heavy loss, or starved boxes (20064) | Probably limits, like known issues 85 and 87. |

40055 has two more, 10 s after a heal.

## 2. Changes and sides (`phone/`, `lab/check/news.py`)

- A phone that reaches two sides deposits on both, but asks only one. Traced: 20157 with `--deposit-s 0` has a poor stable period. Asking both needs `Attempt`, as second tries do.
- `outdated_pool` and `outdated_deposit` fire where a phone changed while cut off from the hub that answers (20152, 20191, 40050, 40067). The checker asks whether the *asker* could reach the phone. Trace each, and mend whichever is wrong.
- 40090 has a missing label, after both boxes lost 60% of their packets for 14 s.
- An idle phone learns only at its next check-in, up to a minute on, that its side has no keeper. A period is stable after 15 s.
- Schedules need erases and `save`/`restore` of observations. Then run all 1,600, and 3,000 fresh ones, both ways.

## 3. News against sleepers (`model/consensus.py`, `hub/table.py`)

**Three newer riders do not get a surer sleeper labelled on a busy road.** Traced: in `asleep-news` the twelve most asked roads keep their old times, unlabelled.
On the first, the witnesses are three of 41 experts. Age is published only in periods of 14 days, so nothing says that they are newer.
Against a lone sleeper they do win. A keeper could note when a record's figures last changed, but that time, on a disk, could join aliases.

## 4. What a record still lacks (`depositing.py`, `model/publishing.py`)

- **A restored phone does not withdraw** from zones in which it first deposited after the backup. It cannot know them. They stand until their lease ends.
- `Record.coming` is neither filled nor read, so a sleeper's answers do not change at midnight.
- `Record.edition`, `Question.edition` and `Question.day` are not read. A deposit that was dated by an old calendar is served with no label.
- A reply does not wait for its hub's greeting, as it does in the first router.
- `bench/privacy` has not been run on this router, nor any world with `--hold-back`. A phone renews all its records at once.

## 5. Tables that cannot become whole (`hub/tables.py`, the authority)

Each of these labels for three days, and serves only phones that run. One signed statement by the operator, that some zones' past is void, would end them all.

- Half of a zone's disks are lost while no keeper is whole.
- `init` is never called, or is called before a third of the boxes are linked.
- All of a zone's keepers are replaced at once.
- The register changes, as when an unpublished map is edited.

Hubs tell of such tables in 64 bits, which a long list can fill. `Keepers.kept_since` cannot see a box that was added and struck off unseen.

## 6. Size and load (`hub/tables.py`, `hub/intake.py`, `calls.py`)

- Keepers hold every record. Sift them with `worth_keeping`, and keep the rest as confidences alone, which `Record.offers` can already carry.
- A hub hashes every revoked key for every zone that it keeps, at each start.
- Phones are not paced or throttled, and nothing replaces deputies. `stadium`, `weak-hubs` and `bench.triggers` have not been run. 30037 fails after a surge.
- `Attempt`, `Ping`, `Route` and `Copy` have their bytes, but nobody sends or takes them. The router does not use `Endpoint.ask`.
- A phone pings every missing hub of its roster while it is asking. The first router spares that on long lists.

## 7. Asking live, and networks with no box (`hub/live.py`, `hub/advice.py`)

`no-fog` is at 99.64% against 99.82%. A keeper that has no link to the expert could pass the question to a fellow that has.
Listed phones that are absent or weak are not replaced by volunteers. Live records are renewed whole, each minute.

## 8. The switch

[deposits-on-real-nodes.md](deposits-on-real-nodes.md) has the node's side.

- Move out what this router uses of the first, and delete the rest. It uses `interface`, `params`, `neighbour`, `neighbours`, `ring`, `pressure`, `recent`, `rosters`, `revisions` and most of `hub/membership`.
  It also uses `calls.is_sound`, `next_hop.load_of` and `Adviser.roster`.
- `Mesh` still runs the old `HubTrust`, for `born_at`, for `steady` in heartbeats, and to decide when to search. Give it `Hearing`. It must then search below two thirds, and link to seven neighbours on each side of the ring.
- Freeze `Hello`, `Goodbye`, `Revoked`, `Member` and `Roster`, with sample bytes. Lift the cap on `Estimate.turns`. Until the release, `tests/deposits/wire.json` may still be made anew.
- The two floors, `LEAST_TO_ASK` and `LEAST_TO_OFFER`, are constants. They belong in the edition.
- Tell the stories of `tests/sim` and `tests/known` through this router, and port `bench.mutations`, the ablations and the console. `entries()` gives aliases, not names.
- Write the manual.
