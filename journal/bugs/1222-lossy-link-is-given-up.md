# 1222. A link that loses a quarter of its packets is sometimes given up

**Status:** fixed

**Found by:** `test_the_stream_arrives_once_and_in_order_over_a_bad_path`, when another change moved its draws

**How it showed.** 2 of that test's first 400 seeds lost their link.

**Cause.** After 2 s of silence a link resends only every 2.25 s, so nine lost tries in a row end it.

**Fix.** A link that has lost several tries in a row in the last 30 s, to a peer that then replied promptly, keeps resending every 0.75 s. None of the 400 seeds failed then.

**Cost.** About five more packets before such a link is given up.

**What failed.** Going by whether the link had been suspect. One seed had never been.

**Test.** That test, and `tests/deposits/test_heavy_loss.py`
