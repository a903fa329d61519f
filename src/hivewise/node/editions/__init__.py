"""How a node comes by the city's edition: its map and its calendar.

messages.py   what neighbours tell each other
choice.py     which of the editions in sight a node should hold
disputes.py   where two calendars differ
notices.py    announces the node's edition on its links, and hears its neighbours'
parts.py      fetches and sends maps, in paced parts
shelf.py      the maps and the edition on the disk
following.py  drives all those, and hands each chosen edition to the device

Only the last two do any I/O.
"""
