# 3340. An erase of one road waits for its zone's whole record to cross the link

**Status:** open

**Found by:** a review of 0.9.0's design

**How it showed.** In the simulator, a phone with 96 answers on each of four roads in one zone erases one of them at 16 kbit/s. The erased answer is still served 10 s later. With one answer on each it is not.

**Cause.** A record is all of a device's answers in a zone, and an erase replaces it. [Pacing](../slow-uplinks.md) lets an erase overtake other zones, but cannot split its own.

**What may mend it.** Send an empty record first. That was weighed on paper only. It would take the zone's other answers away until the rest came, and for a whole sleep if the run ended first.
An idle link's rate is not known either, so good links would pay that too. A record that only names what it drops needs keepers to apply changes, which is a new protocol.

**Test.** Expected to fail: `test_an_erase_does_not_wait_for_the_rest_of_its_zone` in `tests/deposits/test_narrow_links.py`.
