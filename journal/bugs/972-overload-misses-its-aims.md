# 972. Overloaded networks miss their aims

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Losing 12 of 20 busy boxes left 92% good in the worst 5 s. `weak-hubs` was 69% good, and a ninefold surge in a large city 44.5%. Five of nine [triggers](../triggers.md) took over 5 s to recover from.

**Cause.** The hubs lack processor time. The triggers were tuned on one seed.

**What failed.** No fix was tried.

**Test.** `tests/known/test_overload.py::test_questions_are_answered_just_after_most_busy_boxes_die` is expected to fail. The rest are benchmarks' results: `bench.losses`, `bench.targets` and `bench.triggers`.
