# 734. A question's unused try reaches a box from the other side of a cut

**Status:** fixed

**Found by:** the random schedules, with 21238 and `23181 --sleep --routes`

**How it showed.** One answer of 0.417 had no label, while a box offered 0.476. In 23181 it was 0.24 against 0.332.

**Cause.** A label depends on every relay's past, and a keeper knows only the relays of its own try.

- In 21238 a cut had just healed. The second try went to a keeper from the other side, and the first try's reply then won.
- In 23181 the phone's entry was behind a one-way block. It heard the first try and relayed it, but was taken for dead.

**Fix.** The hub that takes a later try judges for both, so phones of 0.7.0 gain too. While the first try may be vouched for, it sends the later one
only to hubs that have been on its side. If the first entry has not been, and had any hub to relay to, it labels the reply.

**Cost.** A woken phone's first question is labelled if its entry has been gone for some seconds, and another of the 128 hubs nearest the zone is absent too.
Two dead boxes cannot be told from two that hear but are not heard. A second try is refused if its zone's only steady keeper is taken.

**What failed.** Labelling at the phone whenever the first entry had been away. It labelled after the death of a single box, which failed two stories.
First tries still go to any keeper, since holding them to the steady ones would refuse questions after most restarts. They prefer those, and no schedule has shown one that strayed and lost.

**Test.** The two stories of another side in `tests/sim/test_second_tries.py`.
