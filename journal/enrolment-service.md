# A key that can sign only phones

Enrolment needed the authority's own key online. The service's key must sign phones, renew a listed
box's existing key, retire a phone's key, and do nothing else. Only the chosen design was built, and its speed is not yet measured.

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
