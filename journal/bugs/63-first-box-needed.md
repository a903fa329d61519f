# 63. A network that had grown needed its first box for ever

**Status:** limit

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
offers. A lasting record of the phones that were served under each list was worked through, and does not end it:

- Only the first box saw those phones, so the record must be copied to the others, and then each holds every phone's name.
- One phone that never returns keeps the list in use, so a city would still wait the 31 days.
- A phone that was enrolled before the growth and has not yet been online is in no record.

The later boxes see the same packets whether such a phone is on or not, so they must label in both cases or in neither.
Only the operator can know better.

**Test.** `tests/secure/test_list.py::test_a_box_stops_counting_on_old_lists_by_time_alone`,
`tests/secure/test_upgrade.py::test_boxes_of_0_3_0_make_one_first_list_until_it_is_published`;
`test_a_network_that_has_just_grown_can_do_without_its_first_box` is expected to fail. Its scripts pass on an
installed build.

**Why the rest is a limit.** No hub can tell that every phone has heard of the later boxes. The share that must be up is now over a third. Receipts [no longer wait](../late-receipts.md) for the first boxes.
