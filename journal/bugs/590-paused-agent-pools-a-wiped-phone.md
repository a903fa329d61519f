# 590. An agent that is back from a pause pools a phone that was wiped meanwhile

**Status:** fixed

**Found by:** the random schedules

**How it showed.** Schedule 941024 has one `outdated_consensus`. The hub p3 was paused for 153 s. 16 s after that, it pooled the opinion of p17, which had
been wiped 65 s before. The reply was labelled `catching_up`. In stories the opinion lasted for up to 38 s after the pause.

**Cause.** p3 was p17's agent. In the pause p17 went to p8, and both were wiped, so nobody reported the loss. Word of a restart is repeated for 41 s, and p3 missed it.
An agent does not count its own pause as a phone's silence, so p3 went on reporting the old run, to itself too. `Mesh.would_tell` doubts a hub's own reports
for only 10 s after a break. p3 gave the phone up after 13 s, but its table had just copied a later version from another keeper, and so ignored the loss.

The fix of [398](398-opinions-that-could-not-be-demanded.md) is not the cause. Without it the schedule passes, but the stories fail alike.

**Fix.** A hub keeps an opinion from before its break on its own word only if it has heard that phone in the last 41 s, its pause included.
Two doubts come from reading the code. Packets that waited through the pause count as hearing the phone, but two stories with
such packets showed no fault. And the rule does not reach the hub's deputies, which was not tried.

**Cost.** A phone that it has not heard is asked again.

**What failed.** Nothing.

**Test.** `tests/sim/test_paused_agents.py`.
