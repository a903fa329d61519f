# 2081. A disk image is rolled back, and no box in reach has a trace of the erase

**Status:** limit

**Found by:** the repair of [bug 920](920-rolled-back-phone-shares-again.md), of which this is the part with a proof

**How it showed.** A node erased trips, had its whole disk image put back, and shared them again.

**Cause.** Its files are the very ones of before the erase.

**Proof.** Take an image of a phone that has a deposit. In the first run it stays off. In the second it erases, gets its receipt, and has the image put back.
In both, every box then loses its disk, the operator gives the zones up, and the phone starts at the same time. Every disk, clock and packet is the same from then on.
In the first run the promises have the deposit come back when its phone next runs. In the second no reply may show it again.

The same holds with no lost disk if the erase was made offline, and the image came back before any packet was sent. It holds for a box whose fellows did not meet its later disk, or are out of reach, since it must be ready in 5 s.
It does not cover keepers that had the erase and let it lapse, since they could have kept its number. That stays open as bug 920.

**A second reader's verdict.** It holds. Both halves are promises: a deposit that all keepers lose comes back, and a receipt holds whatever empty disk returns. Nothing in reach differs between the runs.
The manual's wording also took in keepers that let the erase lapse, which the proof leaves out. It now says so.

**Test.** `tests/store/test_known_limits.py::test_erased_trips_are_not_shared_after_the_disk_image_is_rolled_back` is expected to fail.
