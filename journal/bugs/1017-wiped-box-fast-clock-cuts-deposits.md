# 1017. A wiped box's wrong clock can cut deposits down after a power cut

**Status:** fixed

**Found by:** the independent test of the fix of bug 1010

**How it showed.** Of three boxes one was wiped and a lease fast, and another started 12 s late. The sleeper's deposit left only a
label.

**Cause.** Keepers that must guess the time add the spread of their clocks to each deposit's age, and nothing took that back. A box with
its disk and a wrong clock did the same harm. With a slow clock the deposit seemed to last too long, and was shortened as well as aged.

**Fix.** A deposit that only the doubt ends is withheld, and keeps its figures. Each keeper remembers what its own clock said when the
doubt arose, and tells its fellows. Once most agree, or a hub that never stopped is heard, the needless part is taken back.

**Cost.** One number in a row, in the header and in a clock's reading. If no majority ever agrees, withheld figures stay on the disk until the
earliest clock ends them, or for a lease.

**What failed.** Letting a wiped box's clock count only for keeping would serve lapsed deposits beside one slow disk. Moving the common clock to the
late majority's would end withdrawals early on a box that was down just then. Both were rejected on paper. The first build knew a doubt by
its exact size, but two keepers measure it a few milliseconds apart.

**Test.** The last four in `tests/deposits/test_keepers_clocks.py`
