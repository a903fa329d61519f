# 3139. An observation whose road is corrected is left out as erased

**Status:** fixed

**Found by:** an independent tester, with `model/corrected_road_is_left_out_as_erased`

**How it showed.** An app erased three ids and sent them again on the right road. It got 200, and none was stored.

**Cause.** The hash of a send with an id has no road, since it must outlast an erase of everything. It was consulted after any erase.

**Fix.** It counts only once an erase of everything has removed the row's other hashes.

**Cost.** None.

**Test.** `tests/store/test_exact_erases.py::test_a_send_whose_road_is_corrected_is_stored`
