# 2620. A volunteer vouches for a second after its keeper has stopped

**Status:** fixed

**Found by:** telling the story of [bug 2580](2580-a-repeat-outlasts-the-grace.md) with copies

**How it showed.** In a rush, a phone with a better offer reaches only a box that has restarted and is 1.5 s away. Each volunteer is cut off from its keeper just as that begins to label.
On 1 of 24 seeds a volunteer vouched for the worse answer 10.12 s after the offer. With no cut, the latest of 12 seeds was 9.58 s.

**Cause.** The keepers' rules may use all of the 10 s, and a copy vouches for 1 s after its keeper's last word. A volunteer hears no epochs, so it cannot read their marks as an entry does.

**Fix.** Keepers now hear a second sooner, since two waits that served nothing are gone. No period is shorter.

- A hub marks a plea in the epoch that is under way. It used to wait up to a second for the next.
- A box with no link nudges the hubs that have lately answered it as soon as a phone calls, and again a second later. It used to wait for two more rounds of answers, which can be 2 s apart.

These are the latest times at which a volunteer vouched, in seconds after the offer. Each was cut off as its keeper began to label.

| The delay, each way | Seeds | Before | Early marks alone | Both |
| --- | ---: | ---: | ---: | ---: |
| 1.5 s at a box that has restarted | 24 | 10.12 | 10.12 | 9.39 |
| 3 s at a box | 8 | 9.92 | | 9.42 |
| 6 s at the phone | 8 | 10.27 | | 9.77 |

Those are the longest delays at which [bug 1920](1920-other-delays-that-keep-a-phone-out.md) promised a label without copies.

**Cost.** A label that a plea causes begins up to a second sooner. It always came, since a plea is kept for two epochs.
A restarted box that a stranded phone calls has every zone labelled if it has no link 1 s after its first nudge. In its first seconds it used to have 2 s.

**What is left.** A copy still adds up to a second, so with one the delays of bug 1920 are that much less than they could be. Backlogs are marked after 5 s, and still wait for an epoch. That they leave the second is argued, and was not played.
These stories also showed [bug 2840](2840-a-phone-that-was-lately-strained-sends-no-pleas.md).

**Test.** `tests/sim/test_copies_grace.py`
