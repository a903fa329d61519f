# 1081. One lost packet gave the first asker an outvoted time

**Status:** fixed

**Found by:** telling the stories with 20 seeds

**How it showed.** Two live experts agreed on 60 s against a surer one's 480 s. On 5 seeds the first reply was 480 s, labelled `disputed`.

**Cause.** A keeper waited 110 ms for opinions, which is too short for a resend. With one missing it was one against one, and the surer won.

**Fix.** While the answers in hand are in dispute, it waits up to 250 ms for opinions that are on their way.

**Cost.** A disputed road's reply takes up to 140 ms longer, the first time that one of its experts is silent.

**What failed.** Waiting only while the leader was unbeaten. Two other stories then still got the less sure of those who agreed, on 3 seeds.

**Test.** `tests/routing/test_opinions.py::test_a_dispute_waits_for_the_opinion_that_decides_it`
