# 224. After a replacement's last step, phones labelled every answer without end

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** A replacement was begun on 0.5.0, and `ca publish ca --phones-know` was run before its last
step. No answer was then unlabelled in 450 s.

The same followed a restore of the successor from before a box was revoked.

**Cause.** That command ended every list before the present number, even those with the same hubs. The successor,
which 0.5.0 had not recorded, had one of those, and phones heed no hub with an ended list.

**Fix.** It ends only the lists from before the last change of hubs. And a successor that is
recovered always gives its list a new number.

**Cost.** A box that was revoked since the successor's backup stays shut out, but must be retired again.

**What failed.** Nothing. It would still happen if the hubs were changed in the old authority after its unrecorded
successor last changed them, which the guide says not to do.

**Test.**
`tests/secure/test_succession.py::test_phones_heed_the_list_of_a_successor_that_the_old_authority_has_lost_sight_of`,
and the one after it.
