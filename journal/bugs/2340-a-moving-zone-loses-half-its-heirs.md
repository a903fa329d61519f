# 2340. A moving zone is refused if half of its new keepers lose their disks

**Status:** open

**Found by:** [the audit of the second stage](../audit-of-stage-2.md)

**How it showed.** Five of 16 real boxes were wiped as a new list went out. Sleepers in 8 zones of 24 were refused, with their deposits on four to eight disks.
In a story, a 15th box takes a zone from all four of its keepers, and two of the new four are wiped before the handover ends. The deposit is then on all eight disks, and is refused. `status` asks for `ca lost`.

**Cause.** A receipt under the new list needs half of the new keepers, and no former one. So the two lost disks alone may have confirmed an erase.
`Standing.inherit` therefore needs over half of the new keepers to be sound or blank, and a wiped disk is blank only from the next list on.
The former keepers are sound only up to the change. A keeper that stays, and keeps running, is whole and fills the others. 0.8.0 has the same rule, by reading.

**What becomes of the deposits.** Each of these was played in the simulator.

| Step | Result |
| --- | --- |
| A list with no change, or one more box, or without the wiped boxes | Still refused |
| The earlier keepers are listed again | Served with a label at 30 s, and refused at 230 s. The list between still counts. |
| Waiting, with a lease of 10 minutes | The zone is whole after a lease. The deposits have lapsed by then, and were never served. |
| `ca lost` | Deleted from every disk, since to keep them was [bug 2342](2342-a-former-keeper-proves-a-deposit.md). The answer returns within 30 s of when its phone next runs. |

**Fix.** None yet. While a zone has no whole new keeper, a receipt should also need half of its former keepers, which still hold the table.
Over half of their sound disks would then make a new keeper whole, whatever the other new ones have lost. Keepers already tell the giver whether they are whole.
Receipts would wait while most former keepers are down, unless those are retired with `--switched-off`. `spec/pasts.py` must check it first. Merely trusting the former keepers revives the erase of bug 2342.

**Test.** `tests/known/test_moving_zones.py::test_a_moving_zone_is_served_though_half_of_its_new_keepers_lose_their_disks` is expected to fail.
