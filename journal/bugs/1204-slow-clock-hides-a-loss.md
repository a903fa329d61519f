# 1204. A running phone missed `ca lost` from a machine whose clock was slow

**Status:** fixed

**Found by:** the fourth independent test of the operator's tools

**How it showed.** The lease had been lengthened, and then both boxes lost their disks. The phone never deposited again, and its roads were an unlabelled `unknown`.

**Cause.** A phone deposits again when one number rises. That was the later of a list's number, by the authority's clock, and a time by the hubs'.

**Fix.** The list's number is now its high part, and the time its low part.

**Cost.** Where a loss was ever declared, phones deposit once more after the upgrade. If boxes then go back to 0.7.0, those phones miss its `ca lost`.

**What failed.** A field of its own would have left phones of 0.7.0 as they were.

**Test.** `tests/deposits/test_pasts.py::test_a_phone_heeds_a_loss_whose_number_is_behind_the_hubs_clock`
