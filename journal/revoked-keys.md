# Revocations that outlast restores and wrong clocks

This supersedes what [revocation.md](revocation.md) says of forgetting, of the closing list and of the ledger.

## The problem

Four ways back in were found in 0.4.0. The first three were reproduced on real nodes.

1. A revocation named serial numbers. A restored authority renewed a revoked key under a new one, and
   could not revoke a certificate that it had no row for.
2. A node whose clock was 20 years ahead for a minute forgot every revocation.
3. A `revoked.pem` that lacked its first list still ended properly.
4. `data/tickets` held a hub's ticket keys in the clear, and a forged ticket can claim any name.

## Keys

Each revocation now has a second entry, a hash of the key. The key's alias secret itself would have let
every hub work out a revoked rider's aliases. The hash alone would halve the entries, but a standard reader
of X.509 lists, or a node not yet upgraded, would see no revocation.

With 100,000 revoked (`python -m bench.node.transport`, one run of each, on busy machines):

| | Pass on all | Load | Sign all at once | Sign one more |
| --- | ---: | ---: | ---: | ---: |
| Serial numbers | 5.0 MB | 1.0 s | 6.1 s | 6.2 s |
| With keys, from a table of entries | 9.6 MB | 1.3 s | 11.7 s | 1.4 s |

Listing every key for good would be simplest, but would grow by 4.6 MB a year in a city that revokes
100,000. So a key's entry ends with its last certificate, unless the ledger has ever been restored and
may not know of a later one. A restored authority [notices](enrolment.md#numbers), and renews nothing
until it has taken up a hub's revocations. It still enrols and revokes, since a theft cannot wait.

## Clocks

| Option | Why not |
| --- | --- |
| Read the file again when the clock comes back | Loses what was heard from other hubs. |
| Never forget | Grows without end. |
| Refuse for good whatever expired before the latest time seen | One wrong minute would shut out the city. |
| **Forget only when two clocks agree** | Entries stay until the operator next loads a file. |

The closing list says up to which date the authority has left entries out. A node forgets a series only
if that date and its own clock have both passed it. If its clock is before that date, one of the two is
wrong and it cannot tell which. It keeps an earlier file's word if it has one, and otherwise opens no
new link and says why. The ledger drops nothing, so publishing with a right clock mends it.

## Cut files

The closing list holds a hash of all before it. Phones get a closing list of their own: one that served
both files would let a hub's file pass with all of the phones' lists gone.

## Tickets

The file is locked with a key derived from the device's. The ticket keys stay random, so a device key
stolen later still opens no old traffic. A thief with both files can forge tickets at that one hub
until it has a new certificate. Ending that would need public-key work in each resumption.
