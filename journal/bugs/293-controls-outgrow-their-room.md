# 293. On a full disk, controls outgrew the room kept for them

**Status:** fixed

**Found by:** the independent test of the clients and the store, as a lead

**How it showed.** With about 60 private areas, no control that added a byte could be saved on a full disk. Nor could an
erase of 1,000 long ids. The call failed, and a restart then shared nothing and forgot the erase.

**Cause.** The files of controls were padded to 32 KB, however much they held.

**Fix.** They are kept at least 28 KB longer than their content, while the disk has room.

**Cost.** Up to 32 KB more in each of two files, on a device with long controls.

**Since then.** If the disk refuses a long erase, the numbers of its rows are saved in its place, as compressed bits. By arithmetic, any list
then fits in a store of up to 160,000 rows. Another line of the store cannot use those numbers, so it stops sharing.

Most of a private area's bytes are its landmarks. If the disk refuses them, new areas are saved without, and the most that a device may have then fit.
The landmarks follow once there is room. A start before that finds them from the map, or from the store's own roads if the map has changed.

A reserve of fixed size cannot hold every choice among any number of rows. So beyond 140,000 rows it grows with the store, to between 0.2 and 0.4 bytes a row in each file.

**What is left.** No reserve holds any number of such erases on one full disk. One that does not fit fails with the cause, and a restart shares nothing.

**Test.** `tests/store/test_rider_control.py::test_an_erase_of_very_many_ids_on_a_full_disk_outlasts_a_restart`, and the one after it. For areas, `test_a_hundred_areas_that_are_given_on_a_full_disk_outlast_a_restart` and the next.
