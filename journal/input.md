# What comes in: files, bodies and connections

The figures come from one fog box on loopback, on a 32-core machine whose load average was 60 to 190,
so the waits are upper bounds. A second process asked a question every 5 ms, each on a new connection.
"Wait" is the longest that one took; with nothing else going on it was 5 to 11 ms.

## Decimal marks

0.3.0 took the mark from the other numbers in a file's first 1,000 lines, so a latitude column made
`61,500` into 61,500 s.

| Option | Why not |
| --- | --- |
| Look only at the same column | A row's value would still depend on other rows, and joined files mix marks. |
| Take the reading that is possible for the road | It would hide the wrong units that the same limits exist to catch. |
| **Refuse, and take an option** | Chosen. A tab-separated file with three decimals now needs `--decimal point`. |

Only the last was built. A comma-separated file keeps `1.250` as a fraction, since programs write those
by the million, and the limits of the road catch the rare thousands.

## Degrees

Every node must give a road the same zone, and a new road must move no other. That rules out an
origin, a scale or a UTM zone taken from the map's contents. Of the fixed projections, the sinusoidal
keeps areas, but shears Tokyo by 1.4 and Los Angeles by 1.2. Mercator keeps shapes, and its scale at any
point is known, so `CityMap.distance_m` corrects it: tests hold it to 3 m in a kilometre. The price is
zones of 707 m at the equator and 354 m at 60°. Nothing depends on their exact size.

## Long ids

A node cannot see that a JSON number was rounded. Refusing every number from 2^53 on would break all
exact callers. So one is refused only if a float could have produced it, the map has another id that
rounds to the same float, and no other id in the call proves the caller exact. Replies write such ids as
strings. A second field with the string was the alternative, but the first would stay silently wrong.

## Bodies

| 32 MiB of `[0,0,...]` | Refused after | Peak memory | Wait |
| --- | ---: | ---: | ---: |
| Read whole, then decoded (0.3.0) | 3.5 s | 994 MiB | 3,457 ms |
| Decoded one object at a time, 32 KiB a turn | 0.03 s | 57 MiB | 10 ms |

A thread is no cure, since a decoder in C holds the interpreter's lock throughout. Reading by the
object costs 3.9 µs an observation in isolation, which I first took to be too little to matter. In an
import of a million rows it cost the loop 12 s of processor time, and kept the store's thread waiting.
So each piece is first tried whole, with the stored form's decoder. That made it 4.3 s, and the import
1.4 times as long as 0.3.0's beside it, from 1.8. Most of the rest is in the store: 18 s against 13.

## Connections

0.3.0, with 1,024 open files, reset every newcomer once 1,100 silent connections had come, and still
held them 15 s later. Now the least used makes way. That alone was not enough:

| With 5,000 silent connections to the TLS listener | Peak memory | Wait |
| --- | ---: | ---: |
| A TLS object and a parser for each at once, 341 held | 174 MiB | 72 ms |
| 1,024 held, with 16 KiB buffers in place of asyncio's 256 | 148 MiB | 99 to 194 ms |
| The same, accepting 4 a turn in place of 16 | 144 MiB | 172 to 198 ms |
| **Only a socket until the caller speaks** | 61 MiB | 31 to 49 ms |

The smaller buffers are [superseded](installs.md#what-failed-elsewhere) by a lower limit on connections.

The third row was a wrong guess. Timing each callback showed one collection of 40,000 objects, the cycles
of cancelled handshakes, that took 185 ms. With 3,000 callers that each send a TLS hello, four
handshakes a turn made the median question wait 126 ms. One at a time, a millisecond apart, made it 13
to 15 ms. That caps a listener at some hundreds of new TLS connections a second.
