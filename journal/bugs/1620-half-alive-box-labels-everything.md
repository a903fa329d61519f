# 1620. A box that only phones could reach had every answer labelled

**Status:** fixed

**Found by:** an independent study of field faults

**How it showed.** One box of four had 3 s of queue on its uplink, and 0 of 90 answers were vouched for. With that box dead, 90 were. With 22 boxes of 200 dead and two cut off from the others, 0% and 51% were. One box on another protocol did the same.

**Cause.** A box that answers a phone's pings, and that the phone's entry misses, is another side. It was a witness against every zone, since some expert might reach only that box.

**Fix.** [The box gives an account](../sick-boxes.md) of the zones in which that is so. A phone also leaves an entry that is alone or slow.

**Cost.** A phone that asks keeps a link to such a box, or nudges it about once a second. [Bug 1623](1623-sick-boxes-that-give-no-account.md) has the boxes that are not excused.

**Test.** `tests/sim/test_sick_boxes.py`, and the model `Apart`
