# Revocations that spread

Superseded in part by [revoked-keys.md](revoked-keys.md), on how entries are listed and forgotten.

## The problem

In 0.3.0 the operator copied one X.509 list to every node. Three minutes after every fog box had revoked
a false hub, it still got 17 of 113 questions from phones. The list never shrank, and a node that trusted
two authorities pardoned the devices of one whose list was missing.

A city of 2 million phones that revokes 5% a year has 100,000 live entries. A phone has 1 MB a day.

## Options

Only the last was built. The others' figures follow from its sizes: 39 bytes an entry, about 220 a list.

| Option | One more revocation costs each link | Why not |
| --- | --- | --- |
| Pass on the whole list | 3.9 MB | Too much for a hub's 130 links, let alone a phone |
| One signed list for each revocation | 260 bytes | 100,000 signatures to check at each start |
| Numbered pages in order of revocation | under 1 kB | Expired pages leave holes, which one number cannot describe. An authority restored from a backup would reuse numbers, and be ignored. |
| **Short lists, in series by date of expiry** | 800 bytes, measured | |

A series only grows at its end and expires whole, so a count says what a node has, and pruning needs no
agreement about the time. A checksum beside the count catches holes and restored backups; the whole
series is then sent. Dates are rounded up to an eighth or less of the certificate's life, so a year's
certificates make 13 series, and an entry outstays its certificate by 33 days at most.

Hubs' and phones' entries are in separate series. A phone answers no call, so it needs only the hubs'.

They are still X.509 lists, end to end in `revoked.pem`, so a list signed by 0.3.0 is one more series.
A file of many lists could be cut between two of them unnoticed, so an empty one closes it.

## Measured

`python -m bench.node.transport`, with 100,000 revoked certificates, on an overloaded machine:

| | Signing | Loading the file | Passing on | Digest |
| --- | --- | --- | --- | --- |
| All at once | 6.1 s | 1.0 s | 5.0 MB, 0.9 s | 156 bytes |
| One more | 6.2 s | 0.7 s | 800 bytes, 0.8 ms | 156 bytes |

The authority reads every revoked certificate and signs every list each time, which keeps the ledger's
format as it was. Revoke many names in one command. A reload reads the file off the event loop.

## Telling the revoked device

Its links are cut before the news could reach it, and a bare refusal could come from anyone. So the
refusal carries the signed list. A list can be larger than the packet that it answers, which would make
hubs amplifiers, so the dialler first pads its request. A phone that never dials never learns.
