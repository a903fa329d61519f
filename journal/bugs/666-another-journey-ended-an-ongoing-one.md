# 666. Another journey ended an ongoing one, and a finished one was held for hours

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** A stroll released a drive that was still `ongoing`. A journey in whole minutes was all held 40 minutes after its end.

**Cause.** Legs were joined by time alone, and the one that ended last said whether all went on.

**Fix.** Each journey is put together by itself, and the leg that began last says whether it goes on. Only finished journeys join each other. A clock that was set back is allowed for.

**Cost.** An ongoing journey whose last leg has another `source` or name waits its 2 hours.

**Test.** `tests/store/test_held_trips.py`
