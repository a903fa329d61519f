# Carrying editions

## The problem

In 0.6.0 an operator copied each map and calendar to every node. Nodes that differed matched maps
inside queries and voted on calendars. The vote alone had 28 bugs, four of them open (395, 493, 595, 596),
and it compared time zones by name: a phone with old rules gave 52 s for 110 s, with no label.
A new map made a node leave and join again, and at 500,000 segments replies came 4 s late.

## What was chosen

The authority signs a numbered edition, and the higher number wins. `node/editions` carries it.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where it travels | As a guest on the router's links (`Endpoint.share_with`) | In routing's `Hello`, as revocations do: the router is to be replaced. On links of its own: a resting phone must stay silent. |
| What opens a link | A notice with digests; the header follows only if they differ | The header always: with a calendar's offsets it is about a kilobyte, at each waking of each phone. |
| Who drives a transfer | The receiver asks for each part, and keeps what it has on disk | Pushing: the sender would hold state for phones that freeze, and a full stream would hold up routing's messages. |
| When a node announces | Once it has adopted | On hearing the header: it would then be asked for a map that it lacks. |

These alternatives were reasoned about, not built.

The price of the short notice is one round trip in which a woken phone knows that the calendar has changed,
but not how. At first it labelled every reply for that long, and the test under load found such a label in 2 runs of 16.
So the notice also has a digest of the calendar up to today. If that agrees, only later dates are labelled.

## A network that never publishes

Each box goes by its own files, and everything else follows a box. Nothing is counted, so there is no vote
to keep for a node that is away, which was the cause of 395, 493 and 596. Among reports of boxes that nobody
can reach, the files that were loaded last win. That time is stamped once, by the box, so it does not age
differently along different paths (595). A box that is heard outweighs any report, so a wrong clock does no lasting harm.

**This is weaker than the vote in one case.** One box with a wrong time zone used to be outvoted, and withheld its answers.
Now it and its neighbours label until it is mended, since neither can tell which is wrong. A holiday
to come labels only its own date. Publishing ends all of that.

## What went wrong

- Every map in the first tests fitted one part. The second part of a larger one was asked for under a malformed name, and the
  fetch waited for ever. A test now fetches 5,000 roads.
- After the authority was replaced, the old `edition` in a box's credentials failed every reload. The test of the
  operator's guide found it. A file that is no newer than the edition in force is now passed over.
- The maps were first kept in a subfolder of `data`. That broke programs that read every file there, so they lie flat.
- Phones at first took a box's offsets on trust. With outdated rules on the box, a phone that had the right ones then gave
  51 s for 110 s, with no label. Only a signature settles that. Without one, such a phone's answers are labelled.
- Publishing was expected to be all that 566 needed. But a box that reloads a plain CSV still joins afresh, and with
  96,000 contexts its slowest reply took 694 ms, against 63 ms for an edition (one run each, on a busy machine).
  A router now makes a large model's offers over many turns, but no gain could be shown: on a busier machine the slowest
  reply then took 1.1 to 1.2 s. The stalls that were left were the keeper's passes over its whole table, and a collection
  of 0.77 s that freed the old router's 429,000 objects. An edition has neither.
## A large map

With 500,000 segments in a CSV, on a busy machine, one run each. The box gains one road by a reload, with no edition.

| | Box ready | Phone's memory | Slowest reply |
| --- | ---: | ---: | ---: |
| 0.6.0 | 10.2 s | 406 MB | 1.99 s |
| The node builds an indexed copy once | 9.3 s | 86 MB | 0.57 s |
| And the ring strides over its 20,000 zones at a join | 7.6 s | 81 MB | 0.16 s |
| And bare rows of numbers skip the general reader (three runs, under less load) | 3.8 to 4.6 s | 80 to 85 MB | 0.07 s |

Nearly all that is left of the first start is reading the CSV. Later starts of a phone take about a second.
