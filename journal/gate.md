# A gate for merges

## The problem

CI took 30 minutes, and nothing shorter ran the long tests or a fault schedule. Tests used at most 8 cores.
Any edit, even to a comment in a command, voided the compiled build, after which the tests silently ran on the source.

## What changed

`make check` runs the linters, every test once and 100 schedules, on every core. CI keeps all that it ran.

The build's stamp now names the compiled modules and what they import, and object files are kept by the digest of
what they were made from. These are single runs of `make compiled`, on 32 cores that had other work:

| After | Wall time | Processor time |
| --- | ---: | ---: |
| A fresh clone, which is what any edit cost before | 74 s | 280 s |
| A comment in a compiled module | 68 s | 71 s |
| An edit to a command | 0.8 s | 0.8 s |

We expected more of the object files. A minute of each build is mypyc's translation, on one core, so they matter
on a small machine alone. mypyc can translate modules apart, but calls between them then go through tables, and tests would
run other code than users do. We did not try that.

The stamp still covers 218 files, the store among them, since compiled parts of the node import it.

## Tests that failed by chance

CI kept failing on one or two tests of 8,000. Tests on real nodes ran beside simulations that filled every core, so they now run afterwards, 12 at a time.
The seed of Python's hashes is fixed, and so are Hypothesis's draws. The causes that were found are bugs 1440, 1441, 1480 and 1481.
