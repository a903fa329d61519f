# 2322. A phone left homes that its records still named

**Status:** fixed

**Found by:** schedule 20974, which has 22 phones and no box

**How it showed.** From 15 to 25 s after the last fault, eight questions got a worse answer with a label, or none. So 194 of the last 201 were good.

**Cause.** Among phones an expert has many homes, and its records name new ones only every 55 s. But it left three of the old ones 3 s after it was advised others. Keepers asked through those, heard that there was no route, and ran out of time or hops before they came to a home that it still had.

**Fix.** A phone keeps such a home until its records stop naming it. The schedule then misses no question in those seconds, and the 148 schedules without boxes in the four largest ranges pass.

**Cost.** A phone that changes homes keeps the old links for up to 55 s more. That was not measured in a large network.

**Test.** `tests/sim/test_named_homes.py`.
