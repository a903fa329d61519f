# What the fixes of 0.8.0 cost

0.7.0 (`7ddd110f`) and the new code ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. A city is 1,000 real processes, compiled, with city links.
Every run is here, in order. The good share and the fleet share are the same, since no phone sleeps.

```sh
python -m bench.targets rush-hour --seconds 20 --seed 8301
python -m bench.targets no-fog --seconds 15 --seed 8301
python -m bench.targets storm --rate 4000 --seconds 60 --seed 8301
```

## At `8f8cb802`

The machine's processors waited for their host for 284, 16 and 388 s in 0.7.0's runs, and for 24, 2 and 68 s in the others. So `rush-hour` shows no gain, and only the second pair is fair.

| | 0.7.0 | `8f8cb802` |
| --- | --- | --- |
| **`rush-hour`**, 20,000 questions a second | | |
| Good, % | 92.3, 99.3, 94.9 | 94.9, 99.8, 96.0 |
| Labelled answers, of about 370,000 | 92, 64, 75 | 79, 65, 68 |
| p99 wait, ms | 278, 202, 276 | 276, 168, 275 |
| Cores | 21.2, 21.2, 21.7 | 23.3, 22.1, 23.1 |
| Broken promises | None | None |
| **`no-fog`**, 2,000 a second | | |
| Good, % | 26.5, 52.8, 16.7 | 97.7, 98.5, 98.5 |
| Labelled answers, % | 75, 75, 91 | 0.6, 2.0, 0.5 |
| p99 wait, ms | 301, 307, 297 | 330, 325, 325 |
| Cores | 26.8, 28.3, 26.9 | 12.1, 12.5, 10.8 |
| Late receipts | 8,411, 8,621, 14,007 | None |
| Missing labels | 0, 8, 7 | None |

So ordinary running takes 4 to 10% more processor time, nearly all of it on phones, and is labelled no more.

## At `0691dccc`

The processors waited for 74, 5 and 10 s in 0.7.0's runs, and for 12, 22 and 9 s in the others.

| **`storm`**, 4,000 a second | 0.7.0 | `0691dccc` |
| --- | --- | --- |
| Good, % | 98.8, 99.5, 99.4 | 99.7, 99.7, 99.7 |
| Labelled answers, of 224,500 | 88,976, 21,632, 1,224 | 24, 22, 25 |
| p99 wait, ms | 182, 162, 147 | 147, 148, 147 |
| Cores | 17.6, 19.0, 18.1 | 17.5, 17.5, 17.6 |
| Late receipts | 15,089, 6,487, 7,279 | 1,789, 1,175, 1,553 |
| Late starts | 15, 0, 0 | 7, 8, 8 |
| Late offers | 0, 40, 0 | None |
| Replies that pooled a replaced answer | 28, 0, 0 | None |

So `storm` still breaks promise 5 ([bug 966](bugs/966-late-receipts-in-a-fast-storm.md)). Its late starts are more regular than in 0.7.0, which is not traced.
