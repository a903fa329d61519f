# 3143. One erase on an old phone takes all its answers off the network

**Status:** fixed

**Found by:** an independent tester, with `model/erase_on_an_old_phone_withdraws_everything`

**How it showed.** A phone with 174,000 legs erased seven. All its answers were withdrawn for 7 to 11 s, and its status blamed the disk.

**Cause.** A phone erases in one slice, which finds the ends of all its trips anew. Four seconds with no finished call passed for a hung disk.

**Fix.** A phone of over 20,000 rows first withholds the erase's roads, in a call that writes nothing. Only that call is watched for a hang.

**Cost.** On such a phone those roads are withdrawn for as long as the erase takes. The erase is no quicker, and new trips still wait for it (bug 911).

**Test.** `tests/deposits/test_slow_erases.py::test_on_a_phone_with_many_trips`
