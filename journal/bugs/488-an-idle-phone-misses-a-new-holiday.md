# 488. After a new holiday, an idle phone's first question got the weekday's time

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** The only box was restarted with a new holiday while four phones were idle. Each one's first answer for that date was the weekday's 119 s, with no
label, and its next the holiday's 41 s. On 0.5.0 every answer is the weekday's.

**Cause.** A reply can overtake its hub's greeting. The fix of [396](396-a-first-question-about-the-wrong-today.md) had it wait only on the first link of a node's run.

**Fix.** A reply waits for the greeting on every link.

**Cost.** If the greeting is lost, the first reply on a link waits for its resend. With that wait put into the simulator, all of 2,000 first questions of idle phones
were still answered on city links.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_reply_that_overtakes_a_later_link_s_greeting_waits_for_it`.
