# Probes for a slow hub

Superseded by [repair.md](repair.md): one score for the next hop replaces blame and appeal. A link that did
badly is still retested by probes, and not by questions.

## The problem

A query that has gone to a hub cannot be sent another way, so every question that tests a slow hub
is lost. With phones as hubs, the slow hub's story missed its 95% on 15 of 205 seeds. Traces showed
four causes.

| Cause | Remedy |
| --- | --- |
| Blame faded, and 2% of questions went to the hub however bad it was. | A probe takes the question's place, and is judged like a call. |
| When the other keepers had some blame too, the fog box's capacity won. | The floor on appeal falls as blame nears 1. |
| A slow hub takes its neighbours for silent and dials again. The new link had no blame. | A link inherits the blame of the one that it replaces. |
| Two or three lost packets made the only expert a suspect, which failed every merged question. | A suspect is a last resort for 0.2 s. |

## Options

The story, simulated, on those of seeds 1 to 130 (or 1 to 60, where marked) in which one hub is the
asker's favourite.

| Variant | Answered, slow: mean, worst | Lossy: mean, worst | Kept |
| --- | ---: | ---: | --- |
| Before (60) | 97.5%, 92.5% | 99.2%, 97.5% | |
| Probes, with the old floor (60) | 97.7%, 95.0% | 98.7%, 96.0% | |
| Probes and the falling floor (60) | 99.5%, 96.0% | 98.9%, 95.5% | |
| The same, but a prompt probe forgives nothing (60) | 99.6%, 96.0% | 99.5%, 95.5% | No: two lossy hubs were not returned to. |
| All four remedies, and a blamed hub may not lose a probe | 99.6%, 96.0% | 99.5%, 95.5% | Yes |
| Probes twice as often | 99.7%, 97.5% | 99.6%, 97.0% | No: within the noise. |
| Twice as often, and blame at a call's second resend | 99.6%, 96.5% | 99.7%, 97.0% | No: it gave a city with sick hubs 0.03 points. |
| Twice as often, and the youngest merged question leads next | 99.7%, 97.0% | 99.6%, 94.5% | No |

Ranking by the link's round trip was not tried. That estimate rises slowly on purpose, and took 10 s
to show a delay that one probe shows.

On 205 seeds that nothing was tuned on, the slow case went from a mean of 97.5% and a worst of 91.5%
to 99.6% and 96.0%. Three seeds fail the clause about returning, as three did before. In one the hub
had stopped keeping the zone, and in one it had only been standing in for the true favourite. In the
third a phone hub had drawn fresh blame.

## In a city

300 devices on city links, simulated, at commit 448eb8f without and with the change.

| Scenario | Seeds | Good share | Worst 5 s |
| --- | ---: | --- | --- |
| 4 of 20 fog boxes slow and lossy, 1,500 q/s | 2 | 97.70% to 99.27% | 89.0% to 96.6% |
| `fog-loss`, 6,000 q/s | 2 | 99.87% to 99.92% | 99.6% to 99.8% |
| `blackout`, 600 q/s | 2 | 99.02% to 98.98% | 86.9% to 86.7% |
| `rush-hour`, 6,000 q/s | 2 | 99.94% to 99.95% | 99.9% to 99.9% |
| `weak-hubs`, 6,000 q/s | 9 | 99.26% to 99.26% | 97.9% to 97.9% |
| `stadium`, 6,000 q/s | 9 | 99.48% to 99.37% | 98.5% to 98.1% |
| 4 of 20 fog boxes paused for 5 s, 6,000 q/s | 2 | 99.42% to 99.42% | 97.7% to 97.7% |
| Half of the fog boxes paused for 0.6 s, 6,000 q/s | 2 | 99.49% to 99.44% | 98.2% to 97.9% |

One seed, which fell from 99.5% to 98.5%, makes the whole difference in `stadium`. Its cause was not
found. A short pause probably costs more because every phone that probed the hub now blames it.

## Wrong guess

That this would also help after hubs die. A dead hub answers no probe and was already avoided as a
suspect. What is lost then is the time until it is noticed, which this does not shorten.
