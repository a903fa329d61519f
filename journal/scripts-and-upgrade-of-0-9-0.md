# The scripts of 0.7.0's bugs, the installs and the upgrade, tried on 0.9.0

The independent test of 0.7.0 left 153 scripts that show its bugs on real processes. They are not part of the project.
We ran them on a compiled wheel of `6aa3a856` in a fresh venv, which is from before the release's last changes. Up to a dozen ran at once on two or three cores, beside compilers. Their controls were not run.
None showed a loss. Three were run again later on cores of their own, on a compiled `a65c56d5`, and passed. **One of those shows [receipts that are just late](bugs/2980-a-large-withdrawal-has-late-receipts.md).**

| Outcome | Scripts |
| --- | ---: |
| Passed unchanged, at the first try | 132 |
| Passed unchanged, at the second | 4 |
| Passed with a change to the set-up | 13 |
| Passed unchanged, on cores of their own | 3 |
| Left out, since it needs 102 processes: `popular_road_forgets_running_phones` | 1 |

## On cores of their own

The rest of the machine was full.

| Script | Cores | What we saw |
| --- | ---: | --- |
| `big_van_is_slow_to_withdraw` | 4 | None of 200 roads was answered 15 s after a van with 40,000 stopped sharing. |
| `keepers_freeze_every_fifty_seconds` | 4 | The slowest of 2,898 replies took 0.04 s, and 897 were labelled `catching_up`. By our mistake, the vans that started after its first seconds ran uncompiled. |
| `midnight_stalls_every_keeper` | 2 | The slowest of 392 replies took 0.08 s. |

The van's script had failed on two crowded cores, with 10 of 200 roads still answered and no label. An earlier try there could not set itself up, and nor could 0.8.0.
The 17 to 19 s that it prints for the receipts say little, since it first looks for them after 15 s. In two more runs we watched for them, and the last came after 9.9 s on four cores and 10.3 s on two. Both runs passed.

## Second tries

| Script | The first try |
| --- | --- |
| `brief_run_deposits_no_midnights` | libfaketime was not yet installed. |
| `restarted_keeper_freezes_after_ready` | We stopped it, to free the cores. |
| `short_run_deposits_no_midnights` | Its set-up did not end before its midnight. |
| `erase_waits_behind_resent_deposits` | The erase did not return within the script's 20 s, while compilers took the cores from its nodes. The second try took 13 s. Side by side with 0.8.0, the call took 7.0 s against 5.9, with about 5 and 4 s of processor, and the answer was gone after 6 s against 7. So it waits for the processor, in both releases. |

## Changes to the set-up

Each keeps its verdict and its limits. No port became a test.

| Scripts | Why | Change |
| --- | --- | --- |
| `full_keeper_keeps_erased_figures`, `lone_keeper_keeps_erased_figures`, `retired_box_keeps_riders_figures`, `switched_off_boxes_revive_erase`, `retired_box_keeps_deposits_on_disk` | Figures are [packed](packed-tables.md) on the disk. | They look for the packed bytes, and must find them before the erase. |
| `lost_zone_makes_box_trust_its_own_clock`, `ca_lost_is_ignored_by_new_boxes`, `seventeenth_ca_lost_undoes_the_first` | `ca lost` [names disks](named-disks.md). | They give `--fleet` or `--epoch`. The last takes its 20 zones from the map. |
| `upgrade_labels_for_over_three_minutes` | Labels after an upgrade from 0.6.0 now wait for `ca lost`. | It runs that once `status` asks, within the same 185 s. |
| `finished_journey_is_held_for_hours` | A journey with no mark is now taken to go on. | Its last leg says that it is over. |
| `valid_gpx_is_refused_or_half_read` | It erases everything between forms of one ride, which then stays out. | It gives `--with-erased`. |
| `osrm_keeps_the_last_exports_speeds` | The script copies the guide, which has since changed. | It starts from fresh files. |
| `private_area_pinpoints_home` | The [wider circle](private-areas.md) hid whole routes, so its reader had too few to go by. | Routes have 34 blocks, not 26. It named none of 8 homes. |

On crowded cores, two of four runs of the last gave up after 400 calls with roads still refused. We did not record the reason. The two that printed reasons had only answers and `unknown`.

The second to the fifth row are things that worked in 0.8.0 and now need a step more. The changelog lists each.

## The upgrade

We set up 20 boxes, the enrolment service and four phones on 0.8.0, and followed the changelog. One phone slept with deposits on 30 roads, one ran with 5, and one had erased its 5.

| Step | What we saw |
| --- | --- |
| The service, and then the authority | A phone of 0.8.0 enrolled in between. |
| Half of the boxes | A new box refused all 35 roads, and an old one answered them with labels. |
| All of the boxes | All 35 were answered within 11 s, with the same figures. Labels had ended after 140 s. |
| `--boxes-upgraded` | 12 of 35 were refused in the first second, and none after 16 s. Up to 27 were labelled, and none after 145 s. |
| The phones | The running one kept its 60 trips. Figures changed: in a smaller run, two roads kept their times, and their confidence rose from 0.48 and 0.59 to 0.67 and 0.69. |
| A map of Leipzig, built again with `--after` | No road lost its id, and 4,381 were added. The 129 stored legs stayed, and a ride was not stored twice. It was put in the box's config, not published. |

The erased roads were refused throughout. 0.8.0's `ask.py`, `embed.py` and `curl.sh` ran unchanged, and so did its library, `status` and `fleet` against new nodes. Its tutorial and `examples/web` were not run.
Every public name, field and parameter of its Python package is still there.

The changelog had left out `ca publish`, the alerts, the refusals, and the change of figures. It also said that a trip stays out after an erase of everything, which is untrue if 0.8.0 made that erase.
Boxes that go back to 0.8.0 do start, and ask for `ca lost`.

Of the changelog's tables we did not try: a network with no `init`, a loss that 0.8.0 signed, the 31 days, a first box among phones, boxes whose own maps differ, `capacity` and the alerts.

## Installs

`make demo` passed from a fresh clone, and a demo ran from an install by a git URL. Uninstalling 0.8.0 and installing `./box` in its venv gave a compiled 0.9.0.
For `make demo`, the install took 50 s of processor, and the compile and the demo 433 s. It had printed nothing meanwhile, since the compiler ran inside a quiet pip. `make test` was not timed from a fresh clone.

## The time of `make test`

Its tests had grown to 1,399 s of processor, on 30 busy cores. So 28 tests became long, and 160 that have several cases now keep only some of them quick. CI still runs every case, but those no longer run a second time uncompiled.
It then took **9 minutes 49 s on two cores**, in one run, with the rest of the machine full. Its 7,146 tests took 566 s of that, and 890 s of processor.
The clone was already installed and compiled. A first run does both too, and so takes over 10 minutes on two such cores.
