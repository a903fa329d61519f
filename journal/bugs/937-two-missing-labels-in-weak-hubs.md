# 937. One run of `weak-hubs` had two missing labels

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Two poor answers had no label, in [one run on real processes](../deposits-left.md).

**Cause.** Not traced. A likely cause was mended before 0.7.0, but nothing confirms that it was this one.

Another likely cause is an `init` that came while the weak hubs were still keeping phones out. Since 0.9.0 that waives no label. See [Named disks](../named-disks.md).

**What failed.** Six simulated runs of `weak-hubs`, with 300 devices and 3,000 questions a second for 45 s, broke no promise. That does not show that the cause is gone.

**A second reader's verdict.** There is no proof and no trace, so it stays open. It was seen on real processes, and the six runs since were simulated.

**Test.** None can show it. It was seen in one run, whose timing no seed repeats, and there is no known way to bring it about.
