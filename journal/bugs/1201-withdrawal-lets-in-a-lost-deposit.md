# 1201. After `ca lost`, a box that came late could bring back an erased answer

**Status:** fixed

**Found by:** the project's own review of `ca lost`

**How it showed.** A phone erased, deposited and erased again, and only the lost disks had the second erase. One keeper had the first. It took the deposit
from another, which started after the command, and served it.

**Cause.** A keeper that has come through a loss took any later record of a device that it still held. But it keeps withdrawals without proof that they are the latest.

**Fix.** It takes figures from such a fellow only in place of figures, which it has proved.

**Cost.** None.

**What failed.** Keeping the deposits that `ca lost` gives up was weighed at the same time, and rejected on paper. The surviving disks are the same whether or not
the lost ones had an erase, and a label excuses an erased answer only for three minutes. Keeping just their confidences would show those as `best_confidence`, and
label for a lease the very roads that the operator has asked to be vouched for.

**Test.** `tests/deposits/test_forgetting.py::test_a_withdrawal_lets_in_no_later_deposit_from_a_box_that_has_yet_to_give_it_up`. The random steps of
`tests/deposits/test_operators_steps.py` now find it too, on 1 seed of 12.
