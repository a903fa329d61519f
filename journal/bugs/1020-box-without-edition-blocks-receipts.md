# 1020. A box that lacks an edition holds up every receipt in the new zones

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** One box of three had a full disk when an edition added zones. No phone got a receipt there in 150 s.

**Cause.** That keeper replied that it held nothing. So it was awaited, and never silent enough to be passed over.

**Fix.** It says that its map lacks the zone, and is not awaited for the next second. It serves nothing there, and once it gains the zone it catches up only after 3 s.

**Cost.** A field in `Stored`.

**What failed.** Nothing. Passing it over was not built, since that would label all its other zones.

**Test.** `tests/deposits/test_delivery.py::test_a_box_that_lacks_an_edition_holds_up_no_receipt_in_its_new_zones`, as the keeper
