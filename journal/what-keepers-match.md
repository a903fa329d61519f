# What keepers match

## The problem

A link is refused by a key, a name, a service or an authority. A keeper could find a record only by its key. So every other
revocation needed somebody to know the key, and failed when nobody did (683, 704, 922). Matching also took a hash for each
key and zone, which a box kept for good: 835 MB for 10,000 keys and 400 zones (674).

## The rule

The hub that a phone deposits through sees its certificate. It checks the phone's own seal, and then seals the record anew:

| Part | Bytes | Matched when |
| --- | ---: | --- |
| A tag of the key | 8 | The key's mark is listed |
| A tag of the name's *pseudonym* | 8 | The name is revoked or banned |
| The authority and service that signed it | 10 | That service is revoked, or that authority dropped |

Phones send what they did, so 0.7.0's are covered once they have a new certificate.

| To match a name | Verdict |
| --- | --- |
| Carry the service's register everywhere | Built first, and still needed for reinstalls. It left a lost register and a restored authority. |
| A hash of the name | Anyone with a keeper's disk could guess names. |
| A pseudonym: the name under its signer's secret, in the certificate | Chosen. The authority can make it again from the name, and lists its mark as it would a key's. |

It costs one more entry for each revoked name. Whoever has the service's folder can make pseudonyms, but had the keys already.
A reinstall keeps the pseudonym, so copies of a disk from before and after it show which two aliases of one zone are one rider's.
A signer that few phones have, as just after a replacement, narrows down whose a record is.

## The work

A tag must join no aliases until its key is revoked. So it has no index, and each mark must be tried in each zone.

| One zone against 100,000 marks | Time |
| --- | ---: |
| BLAKE2s, called for each mark | 64 ms |
| AES over all marks in one call, then a search for two tags | 3.3 ms |

A record that arrives is tried against the latest 2,048 marks that its sender had not checked. The rest is done in slices.
So a record from a hub that is further behind than that may be served until its slice comes.

On two boxes that shared two cores of a busy machine, with 18,000 zones and deposits in 2,000 of them:

| | Memory | Ready after a restart, three times | Worst reply in the next 8 s |
| --- | ---: | --- | ---: |
| No retired key, uncompiled | 137 to 180 MB | 1.5 to 2.4 s | 0.23 s |
| 100,000, uncompiled, at first | 198 to 224 MB | 3.9 to 6.3 s | 0.65 s |
| 100,000, compiled, as it is now | 208 to 258 MB | 1.9 to 2.4 s | 0.15 s |

In the second row the checks of all 100,000 were probably still owed, mostly for zones that held only withdrawals. Long checks now skip those.
In the third, the box had 211 MB before it heard of any key. A wiped box was ready in 3.6 s, and no reply was late.

## Wrong guesses

- **One job for each zone.** A new revocation then waited behind a wiped box's refill, and its deposits were still there after 60 s. With short jobs apart, they went in 4.5 s.
- **Removing a fallen signer's records.** Its phones' keys are still good. Their withdrawals went too, and a box that had been down brought
  back an erased answer under an earlier signer (761). Such a record now becomes a withdrawal.
- **That phones would notice.** They hold receipts for what was dropped. A certificate has a *generation*, which the hub adds to the
  number by which it tells of lost disks, so even 0.7.0's phones deposit again. At first that sum could fall (762), or stay level (764).
