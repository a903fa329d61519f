# 67. A LAN that lost its link muted the whole box

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** For 10 to 14 s a rider on another network got refusals, and the box counted hundreds of
send errors.

**Cause.** Linux charges a packet that waits for ARP to its socket. Resends to the dead LAN filled the one
send buffer.

**Fix.** A packet that meets a full buffer is tried again with a larger one (`node/runtime/reserve.py`). A
peer that was just heard may use all of it. A silent peer gets two packets and half of it, so dead peers
cannot fill it.

**Cost.** None measured. If very many neighbours are dead, a call on an idle peer can still be lost
meanwhile, until that peer is heard.

**What failed.** Nothing.

**Test.** `tests/links/test_machines.py::test_dead_neighbours_leave_room_in_the_send_buffer`. Its script
passes on an installed build.
