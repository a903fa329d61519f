# 1009. `ca lost --all` dropped zones that were only being handed over

**Status:** fixed

**Found by:** the third independent test of the operator's tools, and that of the core

**How it showed.** Every sleeper's deposit was deleted, with no disk lost.

**Cause.** Any table that was not whole at that moment was given up.

**Fix.** Merging goes on, and a table is given up only after 10 s without progress. One that was whole when the word came drops
nothing. Any other still drops the deposits that it was not sent in this spell: it is the same whether or not the lost disks had their
erases.

**Cost.** A box that has just returned or changed zones confirms nothing for up to 10 s after that word.

**What failed.** Sparing the former keepers at once left them apart from heirs that were still waiting.

**Test.** `tests/deposits/test_handover.py::test_the_word_of_a_loss_costs_a_zone_that_is_being_handed_over_nothing`.
