# The whole city on the first router

These figures stood in the manual up to 0.6.0. That router asked every expert live. The city has not been run on the router for deposits,
so they are what that must be compared with.

## The whole city

```sh
hivewise lab generate storm-after-calm world --parts 125 --devices 2226500 --fog 4000 \
    --segments 50000 --rate 20000 --seconds 320 --seed 9326
hivewise lab plan world --out plan --hosts "$HOSTS" --processes 9 --hub-processes 5 --phones-over 240
```

Then [`lab part`, `lab merge` and `lab check`](../docs/machines.md) on 125 machines. 2,000,125 phones
run at any time, and each asks once in 100 s on average. After 80 calm seconds rain crosses the map, and 5% of
the phones are replaced each minute. When it has crossed, 8 machines lose power, with their 256 boxes and 128,000 phones.

The boxes start at once and form one network in 24 s. The phones' starts are spread evenly over
240 s, and play begins seconds after the last. All 6.3 million questions were scored.

| | Calm | Storm | After the loss |
| --- | ---: | ---: | ---: |
| Seconds | 0 to 80 | 80 to 248 | 248 to 320 |
| **Good share** | **99.96%** | **99.84%** | **98.42%** |
| In the worst 5 s | 99.9% | 99.8% | 92.3% |
| With each context weighted equally | 99.95% | 99.73% | 97.57% |
| Median and 99th percentile wait, ms | 153, 285 | 151, 296 | 174, 368 |
| Good answers with a label | 0.0% | 1.7% | 76.8% |
| Late replies | 0 | 16 | 71 |
| Busy cores, lab included | 286 | 330 | 363 |
| Of those, in the boxes' processes | 187 | 209 | 236 |

- **After the loss** the good share was back over 98% in 12 s, and 99.4% in the last 30 s.
- **No query looped, and no reply or label was missing.** From about 10 s after the loss most hubs
  labelled anyway, so a missing label could hardly have shown then.
- **87 replies were late**, by up to 60 ms, which breaks the first promise. Each fell in a stall of the
  process that hosted its phone and 4,000 others. The longest stall was 225 ms.
- **Hops:** 4.7 on average, and 8 at the 99th percentile. 57% of asks went straight to the expert.
- **Misses:** 65% were timeouts, and 18% ran out of hops.

## Sizing

Rates are over the whole play, and the rest is at its end. Bytes leave out IP and UDP headers.

| | Phone: mean | p99 | Highest | Fog box: mean | p99 | Highest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Links | 1.4 | 5 | 12 | 826 | 1,725 | 2,179 |
| Of those, to hubs | 1.4 | 5 | 12 | 125 | 130 | 135 |
| Queries served a second | 0.013 | 0.22 | 4.9 | 23 | 64 | 108 |
| Packets sent a second | 0.16 | 0.71 | 8.4 | 319 | 567 | 757 |
| Bytes sent a second | 18 | 151 | 2,600 | 110,109 | 166,000 | 201,000 |
| Summaries held |  |  |  | 300 | 686 | 993 |
| Contexts kept |  |  |  | 2,179 | 4,154 | 4,792 |
| Cores |  |  |  | 0.048 | 0.1 | 0.14 |

The **busiest fog box** served 108 queries a second, and 147 in its busiest second. It held 1,169
links, sent 153 kB/s, and used 0.06 of a core. The best-linked box had 2.8 times the median box's links.
No device served over 36% of its capacity in any second.

The **degree distribution**, in which the best-linked 1% hold 57% of all links' ends:

| Links | 0 | 1 | 2 | 3–12 | 13–299 | 300–999 | 1,000–1,999 | 2,000 or more |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Devices | 597,884 | 217,915 | 947,455 | 108,847 | 35 | 2,763 | 942 | 4 |

56% of phones were treated as experts. The others hold no link while they rest. The city sent 1.5 million
packets a second. A box with no phones sends 48. Memory came to about 217 KiB a device, with its share of the hubs'.

## Method

Each figure is from one run. The machines were virtual, with 8 AMD EPYC cores and 32 GiB each. Their network took
about 50 more cores, which the table leaves out, and their speeds differed severalfold.
For the whole city, the slowest 9 of 134 were left out after a speed test. Runs on several machines used Debian's Python 3.11 with mimalloc, and all the
compiled build.

Packing hardly changes the result. On 0.4.0, for 1,000 devices on one machine:

| World, 120 s | Good, packed | Good, a process each | p99 ms, packed | p99 ms, a process each |
| --- | ---: | ---: | ---: | ---: |
| `rush-hour`, 2,000 questions/s | 100.00% | 100.00% | 197 | 201 |
| `storm`, 1,000 questions/s | 99.97% | 99.96% | 206 | 218 |

At twice that storm's rate, 1,000 processes overload the machine: 84.64%, against 99.97% packed.

## Smaller runs

In these, all the phones start at once too.

```sh
hivewise lab generate rush-hour world --parts 16 --devices 36000 --fog 4000 \
    --segments 50000 --rate 2000 --seconds 100 --seed 9416       # --processes 8 --hub-processes 6
hivewise lab generate tenth-lost world --devices 6000 --seed 45167
hivewise lab replay world --out run --processes 30 --hub-processes 22 --settle 120
```

Both ask 2,000 questions a second. At 60 s the first has every process of one machine killed, and the
second loses 100 boxes. The second was run on three seeds.

| | 4,000 boxes and 32,000 phones, on 16 machines | 1,000 boxes and 5,000 phones, on one of 32 cores | Aim |
| --- | ---: | ---: | ---: |
| The boxes form one network in | 42 s | 14 to 17 s | 60 s |
| The phones settle in | 101 s | | |
| Good share before the loss | 99.92% | 99.96% | 99.9% |
| 99th percentile wait before it | 273 ms | 214 ms | |
| Good share after it | 98.80% | 99.14 to 99.42% | |
| In the worst 5 s | 93.1% | 90.3 to 93.7% | 90% |
| Over 98% again after | 4 s | 2 to 3 s | 10 s |
| Good answers with a label | 1.4% | 0.9 to 1.4% | 5% |
| Busy cores | 46 | 8 | |

No promise broke. [The journal](delivery.md) has earlier runs.

## Limits

- **After 6% of the machines were lost, most answers had a needless label** until the run ended, 72 s later.
- **Boxes need spare processor time** to [come back from trouble](../docs/faults.md). Over half of the cores were idle.
- **Two million phones have not been started at once.** Their starts were spread over four minutes.
- **The play lasted five minutes**, so it shows nothing that takes longer to build up.

[The journal](city.md) has the costs, the aims and every try.
