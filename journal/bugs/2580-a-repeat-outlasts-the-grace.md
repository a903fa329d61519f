# 2580. An entry vouches for a second after its keeper has stopped

**Status:** open

**Found by:** a second reader of the repeats at entries

**How it showed.** Among 8 boxes, a phone with a better offer reaches only one, which has restarted and is 1.5 s away. The keepers last vouched 9.45 s after the offer, and an entry at 10.13 s.
In nine other runs with such delays an entry went on for up to 0.9 s longer than the keepers, but stopped within the grace.

**Cause.** The keepers' rules may use all of the 10 s, and a repeat adds up to 1 s. The stories of [bug 1920](1920-other-delays-that-keep-a-phone-out.md) have four boxes, which all keep the zone, and `spec/` has no repeats.

**Fix.** None. Either each rule must make do with 9 s, or a repeat must end when its entry hears of trouble.

**Test.** Expected to fail in `tests/known/test_repeats.py`.
