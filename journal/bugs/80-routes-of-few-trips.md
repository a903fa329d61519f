# 80. A route's interval held few trips where its riders had few

**Status:** limit

**Since 0.6.0.** Four trips now show two stops, and the pool adds back lone ones ([the sketch](../sketch.md)). A leg of few trips that shows
no stops may also hide what the route's average leg met, and a marked one allows for the error of its mean delay. For a sole rider's four trips,
on the test's seed:

| Cover over so many ferries | 1 | 5 | 20 |
| --- | --- | --- | --- |
| 0.6.0 | 66% | 73% | 68% |
| The sketch alone | 67% | 60% | 76% |
| Now | 67% | 71% | 77% |
| Marked, the sketch alone | 71% | 71% | 69.7% |
| Marked, now | 74% | 74% | 75% |

These pass the test's 70% narrowly. On three other seeds, five unmarked ferries cover 72 to 74%, and 20 cover 68 to 73%. On six, marked ones cover 66 to 82%.

It has a cost where a route's one unmarked ferry is taken for a sign of others. With nine plain streets, all known from four trips, `high_s` is 56 minutes
when the ferry shows. It was 41, and the truth is 33. The score of streets with no modes or marks is 0.014 worse in 34.1, three groups are 0.1 to 0.3 better,
and no other moves by a printed digit. Asking for two legs that show waits had no such cost, but covered 64% over five ferries. Adding the allowance
to the one for lone stops, which is about the same hidden waits, covered 83% over 20, but made told routes score worse.

**The limit** is one unmarked ferry. Of 2,000 riders with four trips over it, 910 met at most one wait. A lone long wait must not show, and all 910 gave exactly the
route's answer that their quick trips alone would give on a road with no ferry. An interval that suits that road can hold only the 60% of ferry trips that do not wait,
and it holds 57%. The other riders' intervals hold 77%. The mean could reach 70% by widening those, but that would do nothing for the 910.

The rest of this page describes 0.6.0.

**Found by:** the project's own benchmark

**How it showed.** Over 20 roads with stops it covered 53% with six trips, and as little as 1% with four.

**Cause.** Under five trips show no stops, and a lone slow trip never does. Among many riders, those who met
none are the most confident.

**Fix.** A leg with too few trips to rule out stops widens the route by an ordinary light or crossing. So does one
whose waits may have been taken for walks (247). [filling](../filling.md) has the rules. Short stops that half of
the experts show stay in the consensus: one expert's were dropped, and its narrow moving interval pooled as if it were of
all trips. The benchmark's models now have a map, as nodes do.

On seeds 991 and 992, which were not used in fitting, 239 of the 240 cases of lights and crossings cover 70% or more. Of the 48
over ferries, 32 do. Ordinary routes cover 79 to 89% there. On other seeds a few reach 90 to 91%.

**Cost.** Thin routes over stops cover up to 100%, and their time is no better than before. One short leg with
no light has a `high_s` 57 s above its time.

**What failed.** A field `long_wait` told that one of a rider's few trips had waited over 10 minutes. With no map, 287
of 288 cases then covered 70%. But it let a lone trip count, and told others of it: one timer left running added 25
minutes to `high_s`. And with a map most such waits were taken for walks. It was taken out.

Allowing for a light wherever several experts have six trips took 60 legs in rain to 91.5%. Allowing for a crossing on
every thin leg, and for a light's mean on every short unknown one, took ordinary routes to 90.9 and 91.4%. Allowing for
luck in short stops took 20 riders of seven from 68 to 83%, but four riders of six to over 90%.

**What is left.** Ferries that few trips hide:

| Riders and trips each | One ferry | 20 in a row |
| --- | --- | --- |
| 1 of 6 | 64 to 68% | 62 to 69% |
| 1, 4 or 20 of 4 | 50 to 59% | 0 to 10% |

With one or four riders of four trips, 0.5.0 covered 67 to 70% and 46 to 51% (seed 951). It published two drives and two waits as one
wide answer, as it did two walks (109). And every road in the benchmark is a ferry, which widens the riders' usual spread. Where ten
roads in eleven are steady, 0.5.0 covers 37 to 40% and 3 to 7%, against 43 to 49% and 0 to 2% now.

The benchmark flatters lights in the same way. A sole rider's four trips over 20 lights that are red 2 times in 3 cover 88%, but 30%
if four roads in five are steady. With six trips they cover 59% on seed 991.

Of four trips, at most one waits for 48% of riders, and a lone wait does not count. Those riders publish just what they
would on a road with no ferry, and among 20 riders they are all four experts. Only adding 25 minutes to every thin route
could cover that. Outside the benchmark's cases, a few others lie at 61 to 70%: three crossings known from a sole rider's
four trips, and 20 lights or short ferries with 20 riders of seven. One road where half of all trips wait 90 s covers 58 to
65% with 20 riders of four.

On a device's first day, confidence is up to 0.40 too low where all roads are steady. Three steady trips are
usual in such a city, and are also those of the luckiest of 50 riders in an ordinary one, who is the one that
answers. The device has the same trips in both, and only its other roads could tell, which may move nothing
before midnight (journal/history.md). Trusting the trips' own spread halved the gap to 0.20. In the ordinary
city it made confidence 0.36 too high, raised the error from 6.7 to 10.2%, and cut the interval's cover from 76
to 50% (seed 52).

**Test.** `tests/model/test_routes.py`: `test_a_route_allows_for_lights_that_so_few_trips_cannot_show`,
`test_a_route_allows_for_waits_that_riders_took_for_walks` and those after it. Most ferries with four trips are expected
failures there, and so are those lights. The first day is an
expected failure in `tests/known/test_model_limits.py`.

A second reader found that the nine ferry cases keep their limit and their trips, and that 0.5.0 had no such test.
