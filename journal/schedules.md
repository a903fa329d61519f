# Stories, random schedules and mutations

## The problem

0.3.0 kept each bug that a random schedule found as that schedule's seed. A seed reaches its bug
only while every packet falls as it did, so eight of ten sampled seeds passed with their fix taken
out. Its schedules also had no partial cut, no idle phone, no bar and at most 40 hubs, and they
excused one-way cuts as partitions. Seven ways to miss a label were found by other means.

## What there is now

| Kind | Where | What it is for |
| --- | --- | --- |
| Stories | `tests/routing`, `tests/sim` | One case each, set up by name. `HIVEWISE_SEEDS=20` tells those marked `any_seed` on twenty seeds. |
| Mutations | `tests/routing/mutations/`, `bench.mutations` | Each takes one fix out of a copy of the source. Its story must pass before and fail after. |
| Schedules | `lab/sim/{schedules,faults,traffic}.py`, `bench.schedules` | Finding what nobody thought of. A failure becomes a story, and the seed is not kept. |

Mutations are edits of the text, not monkeypatches. A patch can replace only a whole function, so it
would copy that function and rot unseen. An edit whose text has gone is reported as stale.

## What a schedule covers

In 0.4.0, 1,419 of CI's 1,600 schedules had eight boxes or fewer, every fault was drawn alone, and work
took no time. They found none of the missing labels that other maps and busy starts caused in the
field. So a seed's last digit now sets its size, which makes the shares exact for any run of seeds,
and most schedules have one or two *plots*: faults that belong together.

| | |
| --- | --- |
| Fog boxes | Seeds that end in 8 have 16 to 100, and in 9 have 101 to 300. Of the rest, 8% have none, 5% one, 78% 2 to 8 and 9% more. Some cities have willing phones. |
| Single faults | Up to seven: crash, clean stop, wipe, restored files, new address, pause, starvation, partition, one-way cut, partial cut, 60% loss, roaming, a clock step. Nine in ten begin during the one before or within 3 s of its end, and many strike some of those whom the last cut took. Seeds that end in 0 or 1 have only these, and no processors. |
| Plots | One of [the triggers](simulated-processor.md). Boxes added and retired during a cut, while phones are off. Three to ten short cuts. A cut of 130 to 760 s, late in which phones change sides. Boxes that are starved as they start. A spell on another map. Files restored around the end of a cut. |
| Processors | A server's core, or 5 or 20 times slower. |
| Length | Boxes times seconds is at most 30,000, so 100 boxes can have a cut that outlasts all memory and 300 cannot. |
| The start | Half begin after 45 or 140 quiet seconds, when phones sleep, bars are out and `init` excuses nothing. With plots, a fifth have boxes that are starved from the first moment, and 15% phones on another map. |
| Offers | On 21 roads each new expert beats the last by over 10%, mostly during a fault, and often one that strikes it. Three roads are known to up to 20 devices, some of whose offers rise or fall. |
| Askers | Each asks all the time, in spells, or only at the end. |

The other map at first only gained and lost roads. On 0.4.0's routing, 155 small schedules then missed
no label. With its midpoints moved too, so that roads change zones, 10 of 24 schedules with such a map did.

An exact rollback of a disk is no longer drawn. The promise excuses it, and `events.csv` cannot say so.

The checker judges the run, `block` events included. Beside the promises, a device must be ready
within 5 s of a start, and the last 15 s must be 97% good. These things are excused:

- A device with 60% loss, or one that has just roamed, counts as cut off for that long.
- A starved node counts as running, but the period is not stable and its start is not timed.
- No period is stable while phones share a side on which nobody can be dialled. The checker takes
  them to be in reach of each other, but no packet can pass. Labels are judged as ever.
- A new or wiped device need not be ready until it can reach a seed.
- No period is stable during a surge, while a list changes, or while a hub has another map.
- Where there is another map, an alias may be seen in two of the world's zones.

## Results on 0.4.0

These are from the earlier mix, with single faults only.

`python -m bench.schedules 20000 5000` is 22,403 faults in 257 simulated hours, with up to 295 boxes.
Compiled, it takes 11,000 s of processor time. Its first full run had five failures:

| Seed | Failure | Then |
| --- | --- | --- |
| 20448 | A missing label | Fixed: the digest, below. |
| 22788 | A phone never rejoined | Fixed: the seed that was no hub, below. |
| 21679 | 95.7% good at the end | Left. Idle phones find that a hub has restarted only when they next use it, or within 28 s. |
| 21966 | 91.7% good at the end | Left. No fog box and untidy links: questions over three or four phones timed out. |
| 24992 | A wiped phone ready after 7.3 s | Left. Three of its four seeds had just crashed, and the fourth was wiped with it. |

The second run, with those fixes, found another missing label at 24638: the agent that was heard but did
not hear, below. The third, with that fixed too, broke no promise. In it 21679 and 21966 still ended at 96%.

The last three break no promise.

Schedules are a blunt tool against this rule, since most faults make it label for several reasons at
once. With one clause taken out, 80 schedules of an earlier mix missed a label this often:

| Taken out | Schedules with a missing label |
| --- | ---: |
| A new keeper waits before it is sure | 6 |
| Contact can break at all | 1 |
| A restart remembers that the asker was adrift | 0 |
| An asker between two hubs trusts neither | 0 |
| A fallen bar is remembered | 0 |

So later faults and new offers were aimed at those who had been cut off together. The next 1,250
found the starved expert below, where the 1,700 before had found no missing label. The table was not
measured again. Each of those clauses has a story that does fail without it, and `spec/` searches
the orders of faults that chance seldom draws.

## What was found

| By | Fault | Cause |
| --- | --- | --- |
| A schedule | A missing label, 17 s after a spell of loss | A home backed off for 30 s from a keeper that had missed its probes. The keeper had missed no pulses, so it never "returned" and had no break. |
| A schedule | A missing label, while an expert was starved | A node that lagged by 20 ms never suspected a link, so it kept a home that was cut off. Then it found its three homes dead one after another. |
| A schedule | A missing label, with a keeper that a home did not know of for 20 s | Directories were compared by the XOR of CRCs. Two cards that went from version 3 to 4 cancelled, so nobody asked for them. |
| A schedule | A missing label, 10.3 s after an offer rose behind a one-way cut | The agent could not hear the phone, but each of its own packets cleared the phone's suspicion. Now only an acknowledgement does, once 2 s have gone without one. |
| A schedule | A phone had no home for good | It held a link to a seed that was not yet a hub and then restarted. Nothing probed that link, and it was not dialled again. |
| A schedule | 87% near the best for as long as hubs were split and phones reached both halves | An expert named only its advised homes, all on one side. A phone asked only one side. |
| A schedule | A hub visited twice | The first form of the fix above. The first side's reply left the expert's home unnamed, and the second side used it. |
| A run of real processes | A node visited twice | The same fix again: the other side was asked after a silent hub, which had passed the query on. No schedule reached it. |
| A schedule | With no fog box, the network never formed again once its seeds were wiped | Only a box or a named standby would become a hub. |
| A schedule | In the compiled build, an exception whenever a node became a hub inside its tick | mypyc kept a type that mypy had narrowed, across a call that changed the attribute. |
| A story on eight seeds | A runner-up hidden for 9 to 11 s after its experts died, on six | The keeper that was asked had not set the bar, and the one that had was not asking. Now 1.0 to 1.4 s. |
| A story on twenty seeds | A hub kept up to 34% of the line, on eleven | Spare volunteers retired by name, and left gaps among the seats. |
| A story | A hub kept 31% of the line; willing phones were not recruited | Fourteen hubs are too few. Only the strongest hub recruited, among its own phones. |
| A story | A hub that had been written off stayed out of every directory | Nobody sent it the card that said so. |
| A story | A link that had once been slow or lossy was never used again | Only calls could mend its record, and it was given none. |
| A story | An asker stayed with a hub that lost 30% of packets, for 77% answered | A lost call cost no more than a detour of 100 ms did. |
| A story | The first question after an expert's pause was lost at each keeper | The expert still counted as failing, though it had been heard since. |
| A story | A new volunteer refused its own questions | It consulted its empty table. |
| A story | Hubs that returned got four fifths of their phones within 4 s | The loss had put every phone's requests for advice in step. |
| A story | After 128 lost casts, fresh ones were dropped as copies | The count had one byte. |
| Reading | One liar could bar the honest experts, and so escape dispute | Six runs of one device counted as six experts. |
| Fuzzing | A phone could crash a keeper, or fill its home's memory | Offers were not checked against their zone, nor zones against the map. |
| Fuzzing | A hub could make another send what nobody could decode, or remember an offer for ever | A card's version and a report's lifetime had no bounds. |

[The list](list.md#what-the-random-schedules-found) has what they found in its routing. With cities of
hundreds of boxes came three excuses, none of which touches replies, loops or labels:

- A phone whose seed was wiped on a side with no quorum may take over 5 s to be ready.
- A side is not judged as stable if a phone there cannot have heard of any of its boxes.
- `alias_links_zones` is not judged where any device has another map. It should spare only that device.

[Later](label-holes.md) came one that does touch labels: a box that a phone cannot have heard of counts as blocked
from it. With another map, `unexplained_ask` is not judged either.

On mobile links the warning `unexplained_ask` also allows for an ask that waits for a paging turn.

## Wrong guesses

- Mutations showed that about ten stories did not fail as first written or paired. The frozen machine's story
  passed with resends taken out, because a paused node still reads what was sent to it.
- A swamped keeper that turns a new expert away looked like a hole. It is none by the promise, since
  that expert is not ready, and one that has met the keeper resumes however busy it is.
- The fuzzer hung. It had forged revocations, which only the simulated wire accepts.

## Left as it is

- An expert with a roster but no ticket, turned away by every hub for 10 s, is ready and unheard.
- Volunteers of unequal capacity can still leave gaps among the seats when they retire.
- A resting phone's first reply can overtake the news of `init`, and be labelled needlessly.
- A phone that restarts from an exact image of an older disk believes it about where it has been.

## Faults that similar systems have met

| Fault | Its tests |
| --- | --- |
| A node misses its seeds and stays alone. Two sides of a partition never merge. | [Joining](../tests/sim/test_joining.py) |
| One silent peer stalls queries. Everyone picks the same server. Clocks disagree. | [Routing](../tests/sim/test_routing_faults.py) |
| A retry revisits a node, or keeps a slow server slow. | [Second tries](../tests/sim/test_second_tries.py) |
| State about a peer outlives it. | [Churn](../tests/sim/test_churn.py) |
| A passing socket error ends all sending. | [Sockets](../tests/client/test_sockets.py) |
| Bad packets fill the disk with logs. Certificates lapse unannounced. | [Admission](../tests/secure/test_who_gets_in.py) |
| A commit survives a crash but not a power cut. | [Durability](../tests/store/test_durability.py) |
