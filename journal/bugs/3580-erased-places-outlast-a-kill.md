# 3580. Erased places stayed on the disk of an app that is killed after each `sync`

**Status:** fixed

**Found by:** an independent tester, with `phones/erased_places_stay_if_the_app_is_killed`

**How it showed.** After an erase of everything, the file `deposits` went on naming the rider's squares through one short run after another.

**Cause.** Only a sort takes out a deleted row's key ([3144](3144-erased-places-stay-in-the-ledger.md)). One came at a stop, or no sooner than 2 s after a start. A run that ended in a kill had neither.

**Fix.** `will_sleep`, and so `sync`, waits for a sort if the file needs one. The script now finds none of its 20 squares after the first such run.

**Cost.** One rewrite of that file before a sleep, when rows have been deleted or the phone is a keeper. It waits at most 3 s for that, and not at all on a disk that is known to fail.

**Test.** `test_it_does_so_when_the_phone_stops_before_a_sort_is_due` in `tests/deposits/test_shelf.py`.
