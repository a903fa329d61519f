# 1281. An erase of a retired road spared 260 m of it

**Status:** fixed

**Found by:** `tests.store.machine`, in four of 75 fresh seeds

**How it showed.** A road of 1,080 m had been joined and split until 260 m of it lay on one of 1,620 m. Erasing it left that road's trips, and reported success.

**Cause.** An heir was taken for a neighbour whose junction had moved, if the two shared under 30% of each, however long they were.

**Fix.** They must also share under 125 m.

**Cost.** Such an heir loses all of its trips, as one that shares more always did.

**What was wrong in the tests.** The same runs showed four faults of the oracles. Each seed was traced, and none is the store's.

| Seeds | The oracle expected | The store's rule |
| --- | --- | --- |
| `machine`, any with a moved junction | An heir that shares over 10 m is erased | The above |
| `machine` 830038 | An answer within 10% of its trips' range | Trips that differ twofold are rounded by up to 17% |
| `winding` 711043, 831061, 831067, 832029 | A late leg changes a joined road's learned trip at once | That waits until it makes a step, or it would show the trip. In a guarded context only, the oracle now allows two differing trips, and two new ones that wait. |
| `winding` 831015, 831066 | An area spares a retired road 24 m from its edge | A survey may have moved it by 25 m. The test's areas are 5 m narrower. |

**Test.** `tests/store/test_erased_heirs.py`
