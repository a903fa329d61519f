"""The numbers that several parts of routing share, each with its trade-off. Times are seconds."""

from typing import Final

# What the quality promise fixes

GRACE_S: Final = 10.0
"""An offer counts once its device has been reachable for this long."""
TRUST_S: Final = 120.0 + GRACE_S
"""It then counts for two minutes, so a break in contact spoils trust for this long."""
ACTIVE_S: Final = 31.0
"""An asker answers for where it has been until this long after each question."""
LEASE_S: Final = 1.0
"""The longest that an answer may be repeated after its expert was asked."""
LAST_RESORT_S: Final = 180.0
"""How long a side that can hear of no erase may go on serving deposits."""
OPINION_S: Final = GRACE_S - 2.0
"""How long a second opinion is pooled, unless the keeper would have heard of any change."""

# The overlay

ALL_LINKED: Final = 40
"""Up to this many hubs are all neighbours. With more, each would hear another too seldom."""
NEIGHBOURS: Final = 16
"""Of each hub on a longer list. With 60% of the hubs dead, one in 3,500 has none left."""
SWEPT_SEATS: Final = 512
"""One open pair of hubs is found among so many seats. Each costs a third of a ping a second."""
LIVE_KEEPERS: Final = 2
"""Stand-ins make up this many. With more, each loss of boxes would move more offers."""
ENOUGH_HUBS: Final = 15
"""The fewest with which no hub keeps over 30% of the ring, and so the most volunteers."""
FULL_MESH: Final = 128
"""Up to this many hubs, each phone is told of all that are absent. A stand-in looks as far."""
ROSTER_HUBS: Final = 100
"""A phone knows this many hubs. Any side with a tenth of them all has one of these."""
HOMES: Final = 3
"""For a phone that is asked live. Each costs a handshake, and saves hops and outages."""

# Contact

EPOCH_S: Final = 1.0
"""Hubs find out anew this often which of them are in contact."""
PRESENT_S: Final = 3 * EPOCH_S
"""A hub that is in no epoch this recent is absent. Shorter moves zones at every hiccup."""
HEARTBEAT_S: Final = 0.5
"""Between a hub's heartbeats to one neighbour, in a network of up to 16."""
HEARTBEATS_A_SECOND: Final = 8
"""From each of 100 to 600 hubs. With fewer, word of a hub would often come too late to count."""
OVERDUE_S: Final = 3.0
"""The most that a hub waits before it repeats what another has not acknowledged."""
PING_S: Final = 2.0
"""A node that looks for hubs pings each one that it knows of this often."""
SEARCH_S: Final = 2 * PING_S
"""To find one, though a ping is lost, or to tell one that has returned from one that is apart."""
SWEEP_S: Final = 3.0
"""A hub with under two thirds pings the missing hubs this often. Shorter costs more packets."""
RETRY_S: Final = 0.6
"""The least that a hub waits before it repeats what another has not acknowledged."""
SOONEST_S: Final = 0.001
"""A timer that sets itself again waits at least this long, or it could spin the node for good."""

# One pair of hubs that joins two groups must be found, and known to all, within the grace.
assert PRESENT_S + HEARTBEAT_S + SWEEP_S + PRESENT_S < GRACE_S
