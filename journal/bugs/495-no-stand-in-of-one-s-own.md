# 495. A device's own published knowledge was never its own `nearby`

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** A rider who alone knew five roads in clear weather planned them in the rain, and got the map's 385 s. Other phones got 705 s.

**Cause.** A keeper never sends a query back to a device that it has visited, and the asker added its own `nearby` only for withheld roads.

**Fix.** If the rider's question ends as `unknown` with no `nearby`, the device adds its nearest published figure. Now 20 of 20 legs come from `nearby`.
Keepers now hold a phone's deposits, so they give its figure to every caller. A phone that is asked live gives it only to its rider.

**Cost.** Such a refusal takes one pass over the road's slots. No packet changes.

**What failed.** Nothing. The rest was not tried.

**Test.** `tests/client/test_own_nearby.py`.
