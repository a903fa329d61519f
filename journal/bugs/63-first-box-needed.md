# 63. A network that had grown needed its first box for ever

**Status:** partly fixed

**Found by:** the independent test of the operator's tools

**How it showed.** With seven of eight boxes up, every answer was labelled, 100 days after they were enrolled.
The upgrade from 0.3.0 led there too.

**Cause.** Hubs need a quorum on every list that a phone may still hold. Old lists were dropped only when the
authority signed a new one, and the upgrade signed one for each box.

**Fix.** Each node drops a list 31 days after the next was signed, by its own clock. Boxes of 0.3.0 that get
their role before `ca publish` make one list. Within the 31 days the authority says which boxes are needed,
and `ca publish --phones-know` ends that. `hivewise wait` and `status` no longer pass a box that is no hub, or
a phone that labels every answer, and the guide has alerts for both.

**Cost.** A hub whose clock is over a month ahead drops old lists too soon.

**What failed.** Within the 31 days the first boxes are still needed, unless the operator says otherwise. A
phone that was last online before the growth knows no other box, so to vouch without them would hide its
offers. Hubs would have to keep a lasting record of every phone that they had served under each list. That was
not built.

**Test.** `tests/secure/test_list.py::test_a_box_stops_counting_on_old_lists_by_time_alone`,
`tests/secure/test_upgrade.py::test_boxes_of_0_3_0_make_one_first_list_until_it_is_published`;
`test_a_network_that_has_just_grown_can_do_without_its_first_box` is expected to fail. Its scripts pass on an
installed build.
