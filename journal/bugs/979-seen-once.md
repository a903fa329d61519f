# 979. Four faults were each seen once, and not traced

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** An [unattended run](../enrolment-service.md) had 299 refusals. An edition among 132 boxes left 70% good in the worst 5 s. One reply was 78 ms late, and one test's wait of 30 s ran out.

**Cause.** Not traced. A crowded machine is suspected.

**Test.** None. There is no known way to bring any of them about.
