"""The numbers that several parts of routing share, each with its trade-off. Times are seconds.

The inequalities at the end are what the rule for labels needs of them.
"""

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
"""The same for a `stale` answer, which is given when the expert's radio does not wake in time."""
OPINION_S: Final = GRACE_S - 2.0
"""The same for a second opinion, unless the expert's home would have told of any change."""

# The overlay

KEEPERS: Final = 4
"""For each zone. Fewer leave more zones with nobody to catch up from; more enlarge each table."""
BESIDE: Final = 7
"""On a long list a hub links to so many on each side of it on the ring: its fellow keepers."""
LIVE_KEEPERS: Final = 2
"""Stand-ins make up this many. With more, each loss of boxes would move more offers."""
ENOUGH_HUBS: Final = 15
"""The fewest with which no hub keeps over 30% of the ring, and so the most volunteers."""
FULL_MESH: Final = 128
"""Up to this many hubs all link to each other. It is also how far a stand-in looks."""
GRID: Final = 64
"""Beyond that, seats fill rows of this length, and a hub links to its row and its column."""
ROSTER_HUBS: Final = 100
"""A phone knows this many hubs. Any side with a tenth of them all has one of these."""
HOMES: Final = 3
"""For an expert or a frequent asker. Each costs a handshake, and saves hops and outages."""

# Contact

EPOCH_S: Final = 1.0
"""Hubs find out anew this often which of them are in contact."""
PRESENT_S: Final = 3 * EPOCH_S
"""A hub that is in no epoch this recent is absent. Shorter moves zones at every hiccup."""
HEARTBEAT_S: Final = 0.5
"""Between a hub's heartbeats to one neighbour, unless that would exceed the next figure."""
HEARTBEATS_A_SECOND: Final = 48
"""In all. With fewer, an epoch would not cross a city of hubs before it ends."""
BREAK_S: Final = 7.2
"""Silence that adds up to more is a break. Shorter labels more pauses; longer delays news."""
ASKER_BREAK_S: Final = 6.6
"""The same for an asker, whose homes go on claiming a supermajority until they miss it."""
SPLIT_S: Final = 1.0
"""An asker that has found a second side for this long has had a break. Shorter labels more often
after a hub's return."""
OVERDUE_S: Final = 3.0
"""A hub that has held an offer up for this long says so, and keepers label."""
TROUBLE_S: Final = 4.0
"""Such trouble that adds up to more is a break. Shorter labels for longer after each rush."""
PROBE_S: Final = 3.0
"""A phone that is asking, or whose offers may not have arrived, probes a home that has been silent
this long. Longer saves packets, but short cuts that pile up would pass unnoticed."""
BEACON_S: Final = PROBE_S - 0.35
"""Between a home's signs of life to a phone that is asking. Each must come before it probes."""
USUAL_KEEP_ALIVE_S: Final = 28.0
"""Between an idle expert's packets at first, since many NATs forget after 30 s."""
KEEP_ALIVE_S: Final = 33.0
"""The most, once it has tried its NAT. Longer saves battery, but a dead home is noticed later."""
PING_S: Final = 2.0
"""A node that looks for hubs pings each one that it knows of this often."""
SEARCH_S: Final = 2 * PING_S
"""To find one, though a ping is lost, or to tell one that has returned from one that is apart."""
SWEEP_S: Final = 3.0
"""A hub with no supermajority pings every missing hub this often. Shorter costs it more packets."""
RETRY_S: Final = 0.6
"""The least that a hub waits before it repeats what another has not acknowledged."""
SOONEST_S: Final = 0.001
"""A timer that sets itself again waits at least this long, or it could spin the node for good."""
SPREAD_S: Final = 3.0
"""Allowed for all hubs to see that a zone has a new keeper."""

# Memory

REFRESH_S: Final = 30.0
"""A home tells each keeper about all its experts this often."""
REST_S: Final = 130.0
"""How long a cut-off holds an offer back: the longest silence of a phone that is no expert."""
LOST_MEMORY_S: Final = TRUST_S + KEEP_ALIVE_S
"""Offers are remembered this long after their home lost the expert, which may not have noticed."""
OFFER_MEMORY_S: Final = LOST_MEMORY_S + REFRESH_S
"""And this long after each report, since the home may have died just before the next."""
CUT_OFF_MEMORY_S: Final = TRUST_S + REST_S + SPREAD_S
"""A cut-off may hide an offer for this long, even after it has fallen."""
UNAIDED_S: Final = CUT_OFF_MEMORY_S + REFRESH_S + SPREAD_S
"""A keeper with nobody to catch up from waits this long. Offers that it never had may set a
cut-off until their next report is overdue."""
ROSTER_S: Final = 30 * 86_400.0
"""The authority counts on no list that is older, so a phone trusts no older roster."""

# Each of the delays that one fault can cause must end within the grace.
assert BREAK_S + 2 * EPOCH_S < GRACE_S  # a cut of a whole grace is seen as a break
assert OVERDUE_S + TROUBLE_S + 2 * EPOCH_S < GRACE_S  # an offer that is held up for as long
assert PROBE_S + SEARCH_S + 4 * RETRY_S < GRACE_S  # an expert that must find another home
assert PRESENT_S + ASKER_BREAK_S < GRACE_S  # an asker that crosses a new cut
assert PRESENT_S + SEARCH_S + PING_S + SPLIT_S <= GRACE_S  # an asker between two sides
assert PRESENT_S + HEARTBEAT_S + SWEEP_S + SPREAD_S < GRACE_S  # one pair of hubs joins two groups
assert 2 * PROBE_S < ASKER_BREAK_S  # one lost probe is no break
assert CUT_OFF_MEMORY_S >= OFFER_MEMORY_S  # so waiting out the cut-offs waits out the offers too
