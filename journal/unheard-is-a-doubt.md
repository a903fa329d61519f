# What is unheard is a doubt, and no step drops one

## The problem

A keeper vouched for an answer that three busy experts would have outvoted ([bug 3191](bugs/3191-outvoted-time-on-a-long-route.md)).
An asker chose among its tries by their answers, and dropped what the others had shown ([bug 3151](bugs/3151-sick-boxs-outvoted-offer.md)).

## At the keeper

| Option | Verdict |
| --- | --- |
| Put a coarse time in each live offer | It needs no ask. But figures would lie on the disks of phones that serve as hubs. Not built |
| Label whenever any opinion is missing | One slow phone among sixteen would label a road. Not built |
| Label if the missing could outvote the answer | Experts whose radios doze are silent at each question, and a story of a near equal that stands in for them failed |
| **The same, leaving out those that are lost, or silent again within 30 s of a miss** | Chosen |

Those that already differ by over 35% count with the missing, against the vote's own quorum. The keeper first waits up to 250 ms for them, as it does for a dispute.
The reason is `expert_lost`. `catching_up` would send askers to other keepers, which would each need the same opinions from the same busy phones.

One simulated rush hour of 400 devices and 4,000 questions, on city links, run once on each build. The later build has other changes too.

| Phones | Build | Labelled `expert_lost` | Median, ms | 99%, ms |
| --- | --- | ---: | ---: | ---: |
| Asked live | 0.9.0 | 0 | 114 | 202 |
| Asked live | Now | 0 | 114 | 203 |
| Depositing | 0.9.0 | 0 | 49 | 93 |
| Depositing | Now | 0 | 50 | 95 |

So a calm city pays nothing. In the bug's route of 300 legs, the half whose opinions are refused as busy is labelled. Overloaded keepers ask for no opinions, so they will label more. That was not measured.

## At the asker

`routing/labels.py` has the steps that may label a reply. The chosen reply takes the highest `best` of all tries, any dispute and any notice, and is judged last.
Two things are not carried. One is another keeper's doubt of its own table. The other is a notice that only such a keeper has, against one that vouches, since it may have missed the clearing.
The seeded test in `tests/deposits/test_doubts.py` draws the replies of up to three sides. It fails on 0.9.0.
