# 656. A changed week was not followed, and a lone stop moved the time

**Status:** partly fixed

**Found by:** the independent test of the model

**How it showed.** After ten days at 60 s and five at 180 s, the answer was 64 s. One red light in three trips put `seconds` 39% from their median, where the manual said 17%.

**Cause.** A change was judged by ranks, and ten earlier days are too few for any rank to prove it. The time was a mean of logs.

**Fix.** The last four days or more are also a change if they lie 40% and four deviations beyond five or more earlier ones. Among three to five trips, one that is far slower than all the rest widens the interval, and leaves the time alone.

**Cost.** A run of red lights after only green ones may be taken for a change, until the next green.

**What failed.** Three trips that are merely varied can still be a third off, and about one such time in ten is over 17% off. Always taking their median mends that, but raises the error on `rush-hour` from 8.1 to 8.3%, and on Aarhus from 8.0 to 8.1%. Leaving out a lone quick trip too raised it on Porto by 0.1 to 0.25 points. The manual now gives the true figure.

**Test.** `tests/model/test_known_truth.py`. The rest is expected to fail in `tests/known/test_model_limits.py`.
