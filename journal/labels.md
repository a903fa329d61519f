# When to vouch for an answer

## The problem

An unlabelled answer must be within 10% of every running node's offer, even a node that has been cut
off for two minutes. A keeper cannot tell a dead expert from a cut-off one, and a new keeper knows of
neither. Labelling everything is safe and useless, so the aim is no missing label with few needless.

## Options

| Rule | Outcome |
| --- | --- |
| Vouch for the best live entry | Misses labels in every partition. It is one of the bugs that the checker's tests plant. |
| Vouch only while a majority of the neighbouring hubs is in reach | Rejected by argument: when 60% of the fog boxes die, every survivor would label everything for two minutes. |
| Doubts, handed on with each zone | Chosen. A keeper is sure if it can trace its knowledge back to a sure keeper. |

The small side of a partition is told by the *experts* that a keeper has lost, and not by the hubs.
A blackout takes hubs and leaves phones, while a partition takes both.

## What the random schedules and the review found

The first version passed 190 of 200 random fault schedules. Each of these gave a missing label, and
each is now a test.

| Hole | Fix |
| --- | --- |
| A hub restarted so quickly that its idle experts still held the old link, and ignored news of it. | A card carries a number drawn at each start. Hearing a new one makes the old link suspect. |
| An expert lost one keeper's link and never redialled. The doubt lapsed, and the keeper vouched wrongly from then on. | The expert redials, and a keeper renews doubts from its fellows. |
| A runner-up became the best while linked to only some of the keepers. | It looks for the keepers whenever it becomes an expert in a zone. |
| Runners-up believed a bar for 180 s, but a keeper with nobody to ask was sure after 122 s. | Bars last 120 s. |

One more hole showed only on several machines, once in 2.1 million questions. An expert's offer rose
during a partition. Just after the heal, an asker from the same side, for which that offer had long
been reachable, asked a keeper from the other side. No keeper could have known. So a link that comes
back from a long silence carries no vouching for 10 s. Distrusting *every* hub after a heal would be
simpler, but would label all answers for 10 s each time that one fog box was paused.

## Wrong guesses

- That "the network is new" could be a generous window. Any window longer than the 10 s that news is
  given to travel lets an early blackout go unlabelled.
- That a restarted fog box could report ready once it had joined. An operator who restarted two boxes
  in turn, waiting for each to be ready, got two minutes of labels. It now waits until it has caught
  up, for at most 3.2 s.
- That renewing every doubt would be cheap. Most came from catching up and were already matched by a
  first-hand offer. Asking about all of them cost 29,000 messages in four seconds in `weak-hubs`.
