# 640. Rounded dates made stale riders the newest

**Status:** fixed

**Found by:** the independent test of keepers

**How it showed.** Three riders had met roadworks 11 days ago, and six commuters had taken 60 s every day since. The consensus was 156 s. A power cut did the same to six newcomers.

**Cause.** A commuter's day was its period's first, and was compared with exact days. A keeper's disk rounded only those who agreed with the leader.

**Fix.** One function reads days, and takes a period as a span. A disk keeps a row's exact days for all of its riders or for none. See [who is newer](../recency.md).

**Cost.** A change that is over may be reported for about a week. A thief who reads the days on every disk links 43.8% of riders, against 43.1%. [830](830-late-news-after-a-power-cut.md) is what is left.

**What failed.** Keeping exact days wherever two times lay 30% apart let the thief link 51%.

**Test.** `tests/deposits/test_one_verdict.py`.
