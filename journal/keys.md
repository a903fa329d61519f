# Keys for trams and coarse answers

## The problem

A context is a segment and a slot of ten bits. Four modes take slots 0 to 767. Three more kinds of answer are planned:

- a tram's, which needs a mode's 192 slots;
- a road's at any hour, since on Porto's taxis no phone drove a road three times in one hour;
- a class of road's in a zone, which has no segment.

Keepers are about to store packed keys, so these must be settled first. `tests/model/test_keys.py` pins today's keys. [Coarse answers](coarse.md) and [trams](transit.md) have since been built.

## What 0.8.0 does with a key that it does not know

This is read from its code.

| Where | A slot of 768 to 1023 | A slot of 1024 or more |
| --- | --- | --- |
| Files and messages | Segment and slot are apart, as whole numbers, so both fit. | The same |
| A keeper's table, a question, an ask, `nearby` | Ignored or refused | The same |
| A volunteer's copy | Held, and never asked for | **Taken for another road's,** since the slot is joined to the segment unchecked |

A segment may be any integer of 64 bits, so no id is free. Zones are permanent within a register, as segments are.

## The options

| For | Option | Verdict |
| --- | --- | --- |
| All | Widen the slot to 16 bits | No file would change. But no such answer could ever be lent to a phone of 0.8.0, and a packed key grows by most of a byte. Ten bits are enough. |
| Trams | Use the bus's slots | A street with both would pool a tram in its own lane with a bus in the queue. |
| Trams | Fewer hours or weathers, to save slots | Every sum over slots gets a special case, and nothing else needs the room. |
| Trams | **A fifth mode** | Chosen. The protocol's formula holds as it is. |
| A road at any hour | A field of each hour's estimate | The roads that need it have no hour's estimate. |
| A road at any hour | A 25th hour | It renumbers every stored slot. |
| A road at any hour | One for each kind of day and weather | It takes 40 slots, and thins the trips that it is meant to pool. |
| A road at any hour | **One slot for each mode** | Chosen. |
| A class in a zone | An invented segment id | It may be some map's real one. |
| A class in a zone | The id of one road of that class | An edition may retire that road, and a private road's id must not be published. |
| A class in a zone | A new part of a record | Routing, pooling, receipts and erasing would each need a second path. |
| A class in a zone | **The zone's number as the segment, in slots of its own** | Chosen. The slot says how to read the segment. |

## The keys

Modes are car 0, bus 1, bike 2, walk 3 and tram 4.

| Slots | Segment | Meaning |
| --- | --- | --- |
| 0 to 767 | A road | As today: (48 × mode + 24 × weekend + hour) × 4 + weather |
| 768 to 959 | A road | A tram's, by the same formula |
| 960 to 964 | A road | At any hour, on any day and in any weather: 960 + mode |
| 965 to 983 | A road | Free |
| 984 to 1023 | **A zone** | A class of road there: 984 + 8 × mode + class |

So a packed key is a segment and ten bits, and a slot of 984 or more names a zone. There is no key for the whole city, since one answer for it would join a phone's aliases.
There is no room for a sixth mode by the hour. [Turns](turns.md) and [days of the week](weekdays.md) stay inside the estimate.

A class is one of eight bands of free-flow speed. Every map has that, whereas only OpenStreetMap has classes. The bands' edges are fitted when this is built, and are then part of the format.

## What whoever builds them must see to

- A question still names a road and an hour. Its keeper finds the coarse keys, so routing needs no zone for a key that is no road's. Deposits do: they look up a zone by segment.
- A phone of 0.8.0 ignores a `nearby` whose slot is over 767, so it must still get the nearest hour there.
- `SLOTS` is both the number of slots by the hour and the bound on valid ones. `mode_of`, `mode_number`, `describe_slot` and `slots_like` hold only below 960.
- A road's `modes` defaults to all of `MODES`, and maps omit the default. With trams in that list, every old road would be a tram's.
- A store's prior has four numbers, one for each mode. It must open with four.
- Erasing a road must also withdraw its class's answer.
