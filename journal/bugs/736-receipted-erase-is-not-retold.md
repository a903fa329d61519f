# 736. A box that missed an erase is not told by the phone, once that has its receipt

**Status:** open

**Found by:** the random schedules, with `23146 --sleep --routes`, on 0.7.0 too

**How it showed.** A box with no quorum served and pooled an erased answer, labelled, until 126 s after its receipt, though the phone was in its reach.

**Cause.** The box was cut off during the erase, and then from the keepers that had it. A phone forgets a zone once its withdrawal has a receipt, so it never told that box. The promise allows such labelled replies for 3 minutes, but the checker expects a phone in reach to have told.

**Fix.** None yet. A phone could keep its withdrawals for 3 minutes, and give them to any side with no quorum.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** `tests/known/schedules.toml`
