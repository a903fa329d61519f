# 2620. A volunteer vouches for a second after its keeper has stopped

**Status:** open

**Found by:** telling the story of [bug 2580](2580-a-repeat-outlasts-the-grace.md) with copies

**How it showed.** In a rush, a phone with a better offer reaches only a box that has restarted and is 1.5 s away. Each volunteer is cut off from its keeper just as that begins to label.
On 1 of 24 seeds a volunteer vouched for the worse answer 10.12 s after the offer. With no cut, the latest of 12 seeds was 9.58 s.

**Cause.** The keepers' rules may use all of the 10 s, and a copy vouches for 1 s after its keeper's last word. A volunteer hears no epochs, so it cannot read their marks as an entry does.

**Fix.** None. A shorter period would only narrow the hole, and would label on slow links. Keepers need word of trouble a second before they must label.

**Test.** Expected to fail in `tests/known/test_copies_grace.py`.
