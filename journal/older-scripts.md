# The scripts of earlier tests, run again on 0.8.0

The independent tests of 0.4.0 to 0.6.0 left scripts that guard against their bugs' return. They are not part of the project, and had not been run since the first fixes of 0.8.0.
All that use real nodes or the `lab` command were run once, on installed builds from before 0.8.0's last fixes. Five that use the internals of 0.4.0 were not.

| Scripts | Passed unchanged |
| --- | --- |
| Of the tests of 0.5.0 | 121 of 134 |
| Of the field trials | 49 of 51 |

## What they found

The project's own tests had missed all four. In two, a test had been changed to agree with the new behaviour.

| Script | Bug |
| --- | --- |
| `occasional_rider_halves_the_red_lights` | 737 |
| `outvoted_by_the_past` | 1064 |
| `nanosecond_retry` | 1104 |
| `renumbered_map_old_phone` | 1114 |

The first three now pass unchanged. `jam_shows_a_trip_under_way` still fails, as bug 47.

## Where the product has changed

Each of these keeps its verdict, and passes with this change to its set-up.

| Script | Change |
| --- | --- |
| `short_lease_is_not_kept` | Its phones choose `live`. |
| `big_trips_stall_a_box` | A large trip may get 503. |
| `embedded_backup_unlocks` | It copies the files that a store now has. |
| `file_copied_during_start` | It pauses the box once the store is open, since no side file shows that. |
| `renumbered_map_old_phone`, `old_map_phone_answers_for_another_road` | They reload both boxes together, and run `ca lost --all`, as the guide says. |
| `erased_opinion_after_quick_restart` | It restarts the box that the phone is linked to. |
| `deputy_with_old_map` | It no longer prints a gauge that is gone. It was not checked that the relay was lent a copy. |
| `address_of_dead_box_answers` | Riders get the boxes as seeds. They all moved to the first box, so the dead one may have been nobody's home, which is weaker. |

Two have no passing port. `wal_bit_flip` damages a file that stores no longer have. `upgrade_from_030_needs_first_box` still had labels after 400 s with three of its four boxes moved,
and so did 0.7.0. Its boxes have never run and get no `init`, which is the likely cause.
