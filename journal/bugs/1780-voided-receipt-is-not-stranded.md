# 1780. A phone whose receipt a loss had voided did not say that it was stranded

**Status:** fixed

**Found by:** an independent tester, by reading

**How it showed.** After `ca lost`, a phone woke in reach of only a half-alive box. Askers that reached both sides vouched for a poorer answer throughout the 90 s that were played.

**Cause.** The phone deposited again, but still counted its old receipt as lasting. So the box's account was empty.

**Fix.** A loss, a new signer or voided deposits end the phone's trust in its receipts. It then checks in often until it has new ones.

**Cost.** Those zones are labelled while such a phone is stranded. Nothing changes in a sound network.

**What failed.** Nothing.

**Test.** `tests/sim/test_sick_boxes.py::test_a_phone_whose_receipt_a_loss_has_voided_is_stranded`
