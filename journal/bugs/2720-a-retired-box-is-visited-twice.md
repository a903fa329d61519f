# 2720. A question visits a retiring box twice

**Status:** fixed

**Found by:** schedule 24017, with all devices asked live

**How it showed.** One query was recorded twice by the same box, which breaks promise 2.

**Cause.** A keeper sought a live phone at each of its homes, and the last of those was a box that had been retired but was still serving.
Some 50 ms later that box stopped being a hub, checked in at the keeper as a phone does, and offered its answers under new homes. The question was still open, and the box was now its best expert.
A keeper keeps a question off the hubs that it has visited by their seats. A box is usually its own home, so that covers it as an expert too. This one was asked on its new link, by name.

**Fix.** A keeper does not ask a retired box as part of a question that has passed its seat, nor refer the entry to it. Nor does a question pass the seat of a retired box that it has asked.
The box is asked aside, as any expert is whose way leads through a visited hub, so later questions can have its answer.

**What failed.** Looking the box up among the listed hubs, since it had already left the list.

**Not covered.** A volunteer that steps down offers under aliases, and this check goes by name. No run has been traced to that.

**Test.** `test_a_box_that_retires_after_carrying_an_ask_is_not_then_asked_as_an_expert` in `tests/known/test_fresh_schedules.py`. It shows the first order only: a home, and then an expert.
