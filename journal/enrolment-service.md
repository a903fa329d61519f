# A key that can sign only phones

Superseded in part by [revoking-a-name.md](revoking-a-name.md), on how a name is revoked.

Enrolment needed the authority's own key online. The service's key must sign phones, renew a listed
box's existing key, retire a phone's key, and do nothing else. Only the chosen design was built.

| Option | Verdict |
| --- | --- |
| An X.509 intermediate | Released authorities have a path length of 0. A handshake has 700 bytes for certificates. A chain cannot tie a box's name to one key. |
| A second trusted authority | Every node would need a new `authority.pem`, and that key could sign editions and lists. |
| A warrant inside each certificate | Chosen. One covers phones, and each hub's names its role and key. It costs a peer up to one more signature check. |

- **Copies share no database.** Of a name's keys, the one with the latest token holds. So copies can swap their rows in any order.
- **A renewal keeps the certificate's start.** The authority revokes a phone that it never saw by name and date. With a new start,
  a phone that renewed before the revocation reached the service would escape it.
- **Serial numbers begin with a mark of the service's key,** so one entry revokes all that it signed, and tickets keep their form.
- **A retired key is listed by its mark.** Proving that it was a phone's would show hubs the key, and so all its aliases.
  Instead the service's lists count only against phones' certificates.
- **Boxes poll, 20 a second in all, and pass the news on.** So the service needs no way in to a box, and its load does not grow with the list.

## What running it showed

The first tests called the issuer directly, and passed. Real processes and the guide then showed these:

| Fault | Cause | Mend |
| --- | --- | --- |
| A retired box left the earlier lists at once | The ledger had no phone, so it took it that none knew them | A service counts as having phones |
| A replaced phone did not say `not_admitted` | It checked only the authority's lists | It checks the service's too |
| The guide failed under load | A node's first start came before the service listened | The guide waits for `/healthz` |

Reading the code showed three more. A link ended with the certificate that its hub first showed, since only a dialler can rekey. It now does so
half-way to that end. A copied register kept its id, so readers skipped rows. A key was retired for less time than its deposits last.

## Measured

`bench.enrolment.unattended`: 4 boxes and 12 phones, uncompiled, on a busy machine, with 2-minute certificates and three outages.

| Run | Replies | Refused | Sessions ended or refused as expired |
| --- | ---: | ---: | ---: |
| Outages of 60 s, for 20 minutes, twice | 600,235 and 600,234 | 0 | 0 |
| A third time, beside the whole test suite | 600,235 | 299 | 0 |
| As the first, without the half-way rekey | 600,235 | 0 | 20 |
| Outages of 150 s, for 11 minutes | 330,429 | 49,216 | 2,137 |

Those 299 were `unavailable`, `busy` or `timeout`, and one more reply was labelled. All but one came between seconds 870 and 890, while the
service was up. None was `not_admitted`, and no dial failed. The likely cause is the shared machine, but its load then was not recorded.

The guess that lost links would cause refusals was wrong at this size. The rekey stays, at a third more handshakes, since it keeps the links.

Three copies enrol no faster than one, at 808 to 1,263 a second. Each takes in all the others' rows, and one process makes all the calls.
Which of those is the limit was not measured.

`bench.enrolment.spread`, compiled, on 32 cores. Times are from the service's folder to 99% of the boxes. No new map was timed.

| Boxes | Rounds | A revocation | A holiday |
| ---: | ---: | --- | --- |
| 32 | 5 | 0.7 to 1.3 s | 0.5 to 1.0 s |
| 300 | 3 | 1.5 to 1.7 s | 1.1 to 1.5 s |
| 1,000 | 3 | 2.0 to 3.0 s | 7.6 to 8.3 s |

1,000 processes overload that machine, to a load of 209. A first try asked each box for its status, and failed when one took over 5 s to reply.
