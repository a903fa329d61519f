# 3382. A route on coarse answers is too wide where its roads' waits have nothing in common

**Status:** open

**Found by:** the test of [3156](3156-coarse-routes-too-short.md)

**How it showed.** On 40 roads with waits drawn apart, `high_s` is about 1.7 times the usual time, where 1.2 would do. So `arrive_by` leaves too early. With a phone for each of Porto's taxis, nine legs in ten rest on the map, and fewer than one route in ten is late.

**Cause.** A road's spread does not say how much of it the other roads of a trip share. The asker assumes what real trips show. A wholly guessed route allows for twice its time.

**What may mend it.** Have boxes publish how far whole trips spread. That would use trips that wait for a step, and needs a proof of its own.

**What failed.** With no network, a smaller allowance for the map's guesses brought the taxis' phones to 7 to 10%. It would leave a guessed route late where the rush is not the map's, which a test forbids.

**Test.** Expected to fail: `test_and_does_not_leave_far_too_much_to_spare` in `tests/model/test_coarse_routes.py`.
