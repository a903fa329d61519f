# 643. A device's own `nearby` kept another hour's consensus

**Status:** fixed

**Found by:** the independent test of clients

**How it showed.** `nearby` named hour 3 and 40 s, but its consensus was hour 8's 403 s, and a night trip used that.

**Cause.** The asker replaced one field of the outcome.

**Fix.** One function replaces the stand-in, its consensus and its label together. It serves withheld and published knowledge alike, and goes by the question's exit.

**Cost.** None.

**Test.** `tests/client/test_own_knowledge.py`.
