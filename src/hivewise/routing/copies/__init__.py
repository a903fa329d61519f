"""Copies of hot zones, for when their keepers are full.

A copy is a keeper's replies. So its holder learns only what any asker could, and the rules
for ranking, pooling and labels stay with the keeper. journal/copies.md has the reasons.

lending.py      the keeper makes the replies, and tells each borrower that they stand
renewing.py     it keeps the live experts' answers in them fresh
holding.py      a borrower answers from them
hub.py          an entry tells phones of volunteers
recruiting.py   a full keeper appoints willing phones
volunteer.py    such a phone serves others
phone.py        a phone asks a volunteer
"""
