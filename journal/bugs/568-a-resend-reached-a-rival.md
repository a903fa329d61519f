# 568. A query went past its hop limit when a volunteer's seat changed hands

**Status:** fixed

**Found by:** a lead of the independent test under load, which the test of the last fixes repeated

**How it showed.** A stronger phone took the seat of a volunteer that was being asked. With `hop_limit=2`, three nodes were visited.

**Cause.** No hop is counted for the home of an expert that is its own home, and the ask says so, so that no rival for that seat
is sent it. Each resend worked that out anew, and no longer said so once the keeper had learned of the new holder.

**Fix.** The route keeps what was so when its hops were counted.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_volunteers_apart.py::test_an_ask_that_is_sent_again_is_still_for_no_rival_once_the_seat_is_lost`.
