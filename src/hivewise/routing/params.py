"""The periods that the label rule rests on, and the inequalities between them. All are seconds."""

from typing import Final

# What the quality promise fixes

GRACE_S: Final = 10.0
"""An offer counts once its device has been reachable for this long."""
TRUST_S: Final = 120.0 + GRACE_S
"""It then counts for two minutes, so a break in contact spoils trust for this long."""
ACTIVE_S: Final = 31.0
"""An asker answers for where it has been until this long after each question."""

# Contact

BREAK_S: Final = 7.2
"""Silence that adds up to more is a break. Shorter labels more pauses; longer delays news."""
PULSE_S: Final = 0.5
"""Between a hub's signs of life to each neighbouring hub, unless it has very many."""
ABSENT_PULSES: Final = 4
"""A hub that misses this many is absent: others take over its zones."""
VIGIL_S: Final = 3.0
"""Between a phone's probes of a home while it is asking, or its offers may not have arrived."""
KEEP_ALIVE_S: Final = 28.0
"""Between an idle expert's packets. Longer saves battery, but NATs forget after 30 s."""
KNOCK_S: Final = 2.0
"""A phone that looks for hubs knocks on each one that it knows of this often."""
SEARCH_S: Final = 2 * KNOCK_S
"""To find one, though a knock is lost, or to tell one that has returned from one that is apart."""
RETRY_S: Final = 0.6
"""Before a hub repeats what another has not acknowledged."""
SPREAD_S: Final = 3.0
"""Allowed for a hub's new card to reach every other hub."""

# Memory

REFRESH_S: Final = 30.0
"""A home tells each keeper about all its experts this often."""
REST_S: Final = 130.0
"""How long a bar holds an offer back, and so the longest silence of a phone that is no expert."""
LOST_MEMORY_S: Final = TRUST_S + KEEP_ALIVE_S
"""Offers are remembered this long after their home lost the expert, which may not have noticed."""
OFFER_MEMORY_S: Final = LOST_MEMORY_S + REFRESH_S
"""And this long after each report, since the home may have died just before the next."""
BAR_MEMORY_S: Final = TRUST_S + REST_S + SPREAD_S
"""A bar may hide an offer for this long. A keeper with nobody to catch up from waits as long."""

# Each of the delays that one fault can cause must end within the grace.
assert BREAK_S + PULSE_S + 2 * RETRY_S < GRACE_S  # a silence that is forgiven
assert VIGIL_S + SEARCH_S + 4 * RETRY_S < GRACE_S  # an expert that must find another home
assert ABSENT_PULSES * PULSE_S + VIGIL_S + SEARCH_S < GRACE_S  # an asker between two sides
assert 2 * VIGIL_S < BREAK_S  # one lost probe is no break
assert BAR_MEMORY_S >= OFFER_MEMORY_S  # so waiting out the bars waits out the offers too
