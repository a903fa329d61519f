# When a record ends

## The problem

A keeper cut every record to its own lease, and dated its disk by a clock that no majority had agreed. A withdrawal that ends early lets
an old disk revive what it withdrew. A deposit that ends early leaves a receipt that nobody holds to.

## The rule

The sender fixes a record's end. The keeper's lease limits only how long it serves the figures. After that it keeps the confidences, which label.

A keeper must then know how old a deposit may be.

| Option | Verdict |
| --- | --- |
| Save when it was sent | That is the same for all of a phone's aliases, and would join them for a thief. |
| The phone says its lease | Phones of 0.7.0 do not. |
| The keeper notes its own lease, or three days if the record is longer | Chosen. The record was sent no longer than that before it lapses. |
| Cut a longer record down at once | Rolling out a longer lease would label every new deposit. It is served for the keeper's own lease instead, and fetched whole again once that has grown. |

## Clocks that disagree

| With no majority | Verdict |
| --- | --- |
| The latest wins, as in 0.7.0 | It deletes deposits, with no label. |
| Read no disk | Two boxes ten minutes apart would give no receipts, and answer for no sleeper. |
| Keep by the earliest, and serve by the latest | Chosen. The spread is added to each record's lease, so the rule above does the rest. |

No clock is believed that is earlier than its own disk's last mark, which is made every ten minutes. That bounds the spread when one is reset to long ago.
