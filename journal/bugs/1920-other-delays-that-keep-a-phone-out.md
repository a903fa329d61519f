# 1920. A phone that delay keeps from every box can be missed with no label

**Status:** open

**Found by:** stories around the fix for [bug 1820](1820-phone-behind-a-slow-box.md)

**How it showed.** A phone has a better offer and no link. These are the 40 questions of the 10 s after the grace, among 4 boxes. No schedule has these faults.

| Case | Missing labels | Cause |
| --- | ---: | --- |
| The phone's own packets take 1.5 s each way | 40 | No box is slow, so none passes its calls on. |
| Its only box is that slow, and has restarted since | 39 | The box can link to no other, and so can tell none. |
| Its only box is 3 s away each way | 14, and all 40 before that fix | The phone nudges only after a ping's answer, so its first call comes after 10 s. |

A list of over 100 boxes is left out of that fix, as it is for a shut door in [limit 85](85-labels-assumed-away.md).

**Fix.** None yet, and no proof that there is none. Each idea changes what sound networks send or label, and none has been built.

- Any box could pass on calls that last. But anyone can forge a nudge, and would then label a whole network.
- A slow box could warn the others by a nudge, which can be forged too.
- A stranded phone could nudge every hub in its roster without waiting for an answer.

**Test.** `test_a_phone_that_delay_keeps_out_has_its_label` in `tests/known/test_sick_boxes.py`, expected to fail
