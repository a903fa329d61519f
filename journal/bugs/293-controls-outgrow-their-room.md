# 293. On a full disk, controls outgrew the room kept for them

**Status:** limit

**Found by:** the independent test of the clients and the store, as a lead

**How it showed.** With about 60 private areas, no control that added a byte could be saved on a full disk. Nor could an
erase of 1,000 long ids. The call failed, and a restart then shared nothing and forgot the erase.

**Cause.** The files of controls were padded to 32 KB, however much they held.

**Fix.** They are kept at least 28 KB longer than their content, while the disk has room.

**Cost.** Up to 32 KB more in each of two files, on a device with long controls.

**What is left.** More than that, asked for while the disk is full, still cannot be saved. The call says so, and the
controls hold until a restart.

**What failed.** No reserve covers every list of ids, so a larger one was not chosen. A reserve of one bit for each
stored trip would cover the store that is in place, but no copy that takes its place. It was not tried.

**Why it is a limit.** No fixed reserve holds a list of any length. The call fails with the cause, and a restart shares nothing.

**Test.** `tests/store/test_rider_control.py::test_many_areas_leave_room_for_an_erase_on_a_full_disk`. The test after it
is expected to fail.
