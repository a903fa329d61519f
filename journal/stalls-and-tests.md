# A stall of the machine is no overload

## The problem

On a CI machine with 32 workers, the test of a new edition under load got one `busy`, and then `catching_up` until it ended. Its five nodes ask about 150 questions a second between them.

## How it was found

A wrapper stopped the test's whole process group for 0.5 to 1.5 s, about every 1.6 s, with six copies pinned to each core. Each box logged why it had ceased to be steady.
CI's own run left no such log, so the causes below are those of the same symptoms here. The `busy` was read from the code.

| Cause | Remedy |
| --- | --- |
| A hub refused any question that had waited about 130 ms, though it was idle and the question had 5 s left. | A wait counts only in a queue that has stood. |
| A packet that has waited 1 s is dropped. Two such drops, 2 to 5 s apart, counted as lasting overload, and the hub labelled for 130 s. | A drop counts only if the packet came after an earlier drop, with none in good time between them. |
| The test called `init` on the first box, and then started two more. One that came over 7 s later labelled for 130 s, as it must. | The test founds its network once all have joined, as the guide does. |

| | Runs | Labels that lasted | Other failures |
| --- | ---: | ---: | --- |
| The first router | 6 | 2 | |
| The router for deposits | 18 | 3 | |
| The same, with the second remedy | 24 | 0 | One single label, and one wait of 30 s that ran out. Neither was traced. |

## Other tests

The 889 tests of clients, security, editions, the audit and deposits on real nodes ran once with stalls of 0.3 to 0.9 s. One failed: it counts the work between two turns of the loop,
and the node called the router at each notice from a neighbour, whether or not the calendar had changed. Sleeping 10 s after each `init` found four more that started a box late.
Five questions whose answers were asserted had the default 400 ms, and now have 5 s.

## Wrong guesses

- That adopting the edition had stalled the loop. With 50 roads it cannot. But a box with 48,000 contexts did go over them all in one turn, for 0.28 s uncompiled. It now takes them in slices.
- That the node's own desk had said `busy`. It does so only for a question that has used half of its time.

## Who may say that the machine stalled

Tests of real runs excused the misses near any stall that the run's own processes had measured. A node that blocks its loop measures one too, so one stall of 0.31 s could score a run of 3 s with no good answer as 100%.

Now an idle process, `tests/witness.py`, looks at the clock on each core every 50 ms. Only its stalls excuse anything, and a test fails if they excuse over a fifth of the questions.
The guide's `hivewise ask` and the Python examples have the default 400 ms again, and the guide's `sleep 2` must be enough. They ask a second time only if the witness saw a stall during the first.

`test_metropolis.py` needs one vouched answer. A long stall just before the play labels them all, so it has no share to cap. It is excused only if the witness saw a stall of over 1 s.

## What stays

A hub that is stopped for over 3 s has been away, and labels for 130 s where no other can answer. It cannot know what it missed.
