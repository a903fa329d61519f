# 1481. A box that is held up for 0.1 s loses its reply to a phone

**Status:** fixed

**Found by:** a test that failed by chance, `test_five_large_trips_hold_no_other_question_up_for_a_deadline`

**How it showed.** A phone's question with a deadline of 5 s was refused with `timeout` after 0.15 s, while its only box worked out large trips. With the box stopped for 0.05 to 0.6 s, 13 of 60 questions were refused.

**Cause.** The phone doubts a silent link, and calls its hub again. The box then read the question and the call in one turn. It holds replies until the turn ends, but the call replaced the link first, and the reply went with it. A question is never sent on another link, so only a second try at another box could save it.

**Fix.** The driver sends what it holds before it reads new calls. None of 60 questions was then refused. Relays have one socket for both, and are unchanged. So is a reply that waits for a live phone.

**Cost.** One more flush in a turn that has new calls.

**What failed.** Asking again on the new link was rejected on paper: the hub would count a second visit.

**Test.** `tests/client/test_short_buffer.py::test_replies_leave_before_a_call_is_read_that_would_end_their_link`
