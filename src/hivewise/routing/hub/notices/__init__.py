"""The operator's word on closed and slow roads. Every box keeps all of it, apart from deposits.

book.py         the notices that a box has, in memory and on disk. The highest number wins
spreading.py    how a box pulls what its neighbours have, and knows that it is up to date
roads.py        which of the present map's roads a notice bears on
serving.py      what a reply says of them
giving.py       a command, until it has its receipt
upgrade.py      those that 0.9.0 kept among its deposits
board.py        these, put together for a hub

journal/notices-at-every-box.md has the reasons.
"""
