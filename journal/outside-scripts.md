# The scripts of earlier faults

Scripts kept outside the project reproduce earlier releases' faults, mostly on real nodes. In one run at `1967977a`, compiled, 172 of 184 passed.

| Script that did not pass | What is known |
| --- | --- |
| `big_map_is_late` | With a CSV of 500,000 roads a box starts in 5.4 s, where 5 are allowed. During a reload 1 of 67 replies was late (0.44 s), and 4 were no answers. Open. |
| `jam_shows_a_trip_under_way` | Recorded as failing on 0.6.0 too. Open. |
| `many_departures_come_late` | It has passed since routes became one request, but failed at a load of 50 on 32 cores. |
| `deputy_with_old_map`, `erased_opinion_after_quick_restart` | They read gauges that are gone. |
| `short_lease_is_not_kept` | Its phones must now choose `live`. |
| `address_of_dead_box_answers` | It did not set itself up. An earlier port waits for young boxes. |
| `rsync_restore_of_authority` | It passes once rsync is installed. |
| `wal_bit_flip`, `embedded_backup_unlocks`, `file_copied_during_start` | They look for the `-wal` or `-shm` file, which stores have lacked since 0.6.0. |
| `old_map_phone_answers_for_another_road` | It changes the map box by box, and must now publish an edition. |

None was run again on 0.6.0, or as a ported copy. Not run: `stays_down`, `big_trips_stall_a_box`, the stories that use 0.4.0's internals,
and four that need a build of an older release.
