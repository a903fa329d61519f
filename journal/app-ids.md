# The ids that apps use

## The problem

The wire and the store use permanent ids. Apps have the ids of whichever file they were built with, and a
converter may number roads anew at each export. An edition can arrive at any moment, and no app is told.

## What was chosen

A node's `map` setting names its apps' ids, and only a reload changes it. `node/ids.py` has the one table.
An edition changes the table's right-hand side, never its left.

| Case | What happens | The alternative, and its fault |
| --- | --- | --- |
| An id that the apps' map lacks, where ids are translated | It is no road | Passing it through as a permanent id: after the next export it would be another road. |
| A trip on a road that the network lacks | It is stored with the apps' description, and set aside | Refusing it loses trips whenever a phone gets a map before the boxes. |
| A question about a retired road | Refused, with its successors | Adding up the successors: the reply would carry tags that no device gave. |
| A route over one | Asked as its successors, and folded back into the app's legs | Returning the successors' legs: apps pair legs with their own segments by place. |
| A route over only part of a joined road | That leg is filled from free flow | A share of the whole road's time: the queue may all be in the other part. |
| A shared road that the apps have no id for | Listed under the network's id, with `off_map` | Leaving it out hides from a rider what is shared. |

None of the alternatives was built.

## Wrong guesses

- Observations were to be translated before the store. But an id with no translation may equal another road's
  permanent id, and the store needs the id as it was sent. So the store is handed the table.
- Ids were taken to be all that needs translating. A phone now runs on its boxes' map, which may have another
  origin, and a private area round road 10 hid road 40 instead. Areas are now read on the apps' map when the two differ.
- A road with no match but with successors was called retired. A comparison cannot tell which map is the newer,
  so half of a newly split road was called retired too. Only a register can say that. Anything else is `no_route`.
