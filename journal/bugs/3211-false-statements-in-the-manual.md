# 3211. The guide's sample for a phone failed, and other statements were false

**Status:** partly fixed

**Found by:** an independent tester who followed the manual as a new user

**How it showed.** "Enrol a rider's phone" ended in `CERTIFICATE_VERIFY_FAILED`. With that mended, 6 of 6 new phones labelled their answers.
`ask` printed "about 6 observations" for ten, and "within 10% of the best" as if of the time. `trip` called 55.7 s the free-flow time of a road whose free-flow time is 36 s.
The samples showed one device's time in place of the consensus. The glossary gave one cause of a label, and two pages differed on how soon a day of the week is learned.

**Cause.** The guide's test wrote an `app.toml` of its own, with a setting that the guide left out. The sample's token lacked `first`. The rest was loose wording.

**Fix.** The guide gives every setting, and its test takes them from the page. The commands print "at least", "no device is much surer" and "the map's time for that hour". The pages and samples are corrected.

**Cost.** A script that reads those words must change. `--json` is as before.

**What is left.** Some pages still tell of earlier releases and single runs, and the guide's paragraph on when an earlier list ends is still hard to follow. No test can show those.

**Test.** `tests/secure/test_operating_guide.py`, and `test_a_count_is_a_floor_and_vouching_is_of_confidence` in `tests/client/test_printed_replies.py`. No test holds the sample to `first`.
