# How the list of hubs is signed and handed out

[list.md](list.md) says why there is a list. This is the authority's side of it.

## Where it travels

The operator was to type nothing new. Options, of which only the last was built:

| Option | Why not |
| --- | --- |
| A file of its own in the credentials | A backend written for 0.4.0 returns three named files, so its boxes would get no list. Revoking a box would need two files copied, and one would be forgotten. |
| In the box's certificate | A certificate must fit a packet, and a change would mean renewing one. |
| **Inside `revoked.pem`** | The name no longer says all that the file holds. |

0.4.0 skips the new part, so the file can be copied to a box before it is upgraded.

## Numbers

A plain counter fails after a restore: the authority signs a number that the network has passed, or
worse, the same number for other seats. The clock alone fails when it is set back. So a number is the
greater of the last one plus 1, and Unix seconds.

That makes a restored authority's list win, which would drop every box enrolled since the backup and
give their seats away. Nodes cannot refuse such a list: a box that was switched off for good is struck
without trace, so a loss looks the same, and the new box would hold the list anyway. So the authority
must notice. Its ledger keeps the inode and change time of a file that each change makes anew, and no
copy has those ([why not `revoked.pem`](bugs/55-restored-authority-unseen.md)). Until `ca recover` has read a hub's list, it changes no seat.

A move to another disk looks the same, and costs one command. A rollback of a whole disk image is not
seen. A dropped box then says so in its status, and `ca recover` merges the two lists.

A list that would say nothing new is not signed. Renewals and phones leave the number alone.

## Seats

A name that comes back gets the seat that it had. With a new seat, a network of one box whose key was
replaced would label for 31 days, waiting for the old seat. The price is that the lists signed while it
was away are remembered with it on them. `revoke --keep-seat` signs no such list.

Phones were first given the list's number at enrolment, so as to tell a hub that is behind. That was
dropped: a box that is enrolled but not yet started would have labelled every new phone's answers.

An authority whose clock is far ahead when it signs forgets earlier lists too soon. It has no second
clock to ask. One that is behind ages none.

## Measured

4,000 boxes, each with a new key, in one Python loop on a busy machine:

| | Time | The signed list |
| --- | ---: | ---: |
| `enrol` alone, a new list each time | 36 s | 13 kB |
| `list_hubs` first | 17 s | 10 kB |

The signed revocations are kept in the ledger, so a new list of hubs does not sign them again.
