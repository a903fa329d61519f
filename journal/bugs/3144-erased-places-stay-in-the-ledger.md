# 3144. After an erase of everything, a phone's disk still names where it was

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `store/erased_places_stay_in_the_phones_ledger`

**How it showed.** The file `deposits` named each square in which the phone had had answers, even after a later run of 200 s.

**Cause.** A deleted row's key stays in the file until a sort. A phone set no timer for one, and did not sort as it stopped.

**Fix.** It does both, as a keeper does. The rows themselves are still needed for three minutes after the receipt ([3000](3000-a-restart-forgets-a-withdrawal.md)), so an app that is closed sooner has them until its next run.

**Test.** `test_it_does_so_when_the_phone_stops_before_a_sort_is_due` in `tests/deposits/test_shelf.py`.
