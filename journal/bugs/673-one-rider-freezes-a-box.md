# 673. One rider's calls freeze a box

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** A rider sent the 50 calls that a token allows at once, each with a polyline of 130 KB or with 1,000 questions. Another rider's question waited up to 4.3 s, and the box then labelled its answers.

**Cause.** Nothing limited how many calls one round of the event loop took up. A line was decoded in one step, a step that raised or ended gave no turn away, and `ask-many` and small trips took no turns at all.

**Fix.** One rule, `Workload.turn`: each piece of a call's work waits for a turn, and a round of the loop has about one slice of 1.5 ms. Reading a long body, each 256 points of a line, the start of any trip and each 128 questions are such pieces. Large calls of many questions go one after another, and one that has waited half of its time is refused as `busy`.
A stream's frame, of up to 4 MiB, is decoded in one step, and its questions are then asked 1,024 at a turn. Nothing more is read from it meanwhile.

**Cost.** A trip or an `ask-many` takes one more round of the loop. In one run of each script on a crowded machine, uncompiled, the other rider waited at most 173 ms beside the lines and 34 ms beside the questions.

**What failed.** A cap on a line's points was considered, but it would refuse lines that work today.

**Test.** `tests/client/test_bursts.py`
