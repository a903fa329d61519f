# 972. Overloaded networks miss their aims

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Losing 12 of 20 busy boxes left 92% good in the worst 5 s. `weak-hubs` was 69% good, and a ninefold surge in a large city 44.5%. Five of nine [triggers](../triggers.md) took over 5 s to recover from.

**Cause.** The hubs lack processor time. The triggers were tuned on one seed.

**What failed.** Three changes were tried on the test's story, in which 88% are answered and the four boxes that are left are 60% busy.
With no second tries 74% were, and with no ration on the sessions for pings 83%. Pinging all six spares at once gave 88 to 94% on five seeds, against 82 to 88%, since the first two are often dead.
It was left out: it still misses the aim, and triples the pings that [a waking crowd](../second-tries.md#a-crowd-that-wakes) sends at once.

**Some losses cost far more than others, with processor time to spare.** On seed 29406 of `asleep-lost`, [87% are good](../figures-of-0-9-0.md), on real processes and in the simulator, where other seeds give over 99%. 0.8.0 has 77% in the simulator. That is not traced.

**Changes slow the recovery from a surge.** `bench.surges`' ninefold city was altered so that some waking phones bring a change. In the 20 s after the surge, 85% were answered with no changes, 88% with 3%, and 58% with 10%, on one seed.
With 10% the city was back at 99% by then. With 30%, on four seeds, 7 to 13% were answered. That was not watched for longer, and the calm load alone may be too much for those slowed boxes.

**Test.** `tests/known/test_overload.py::test_questions_are_answered_just_after_most_busy_boxes_die` is expected to fail. The rest are benchmarks' results: `bench.losses`, `bench.targets` and `bench.triggers`.
