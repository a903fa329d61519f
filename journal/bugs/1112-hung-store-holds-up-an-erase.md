# 1112. A hung `fsync` held up a rider's erase

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Neither an erase nor `share=False` withdrew anything, and the status had no warning. A failing or full disk was handled.

**Cause.** Controls take effect on the store's thread, which was stuck in that write or an earlier one. The fix of 702 covered only the ledger.

**Fix.** While such a control waits and the store has finished nothing for 4 s, the device withdraws everything, and warns. It offers the rest again once the control is in force.

**Cost.** That withdraws more than was asked, since only the store knows which roads an erase names. A single step of over 4 s on a sound disk has the same effect.

**What failed.** Publishing before saving was not built. It would miss a thread that hangs in an earlier write.

**Test.** `tests/deposits/test_hung_stores.py`
