"""Stores, deposits and phones hold these numbers, so none may change. See journal/keys.md."""

from itertools import product

from hivewise.model.context import (
    SLOT_BITS,
    SLOTS,
    context_of,
    describe_slot,
    mode_of,
    slot_of,
    split,
)


def test_each_slot_means_what_it_did_in_0_8_0():
    modes, weathers = ("car", "bus", "bike", "walk"), ("clear", "rain", "snow", "fog")
    every = list(product(modes, ("weekday", "weekend"), range(24), weathers))
    assert len(every) == 768 <= SLOTS
    for slot, (mode, days, hour, weather) in enumerate(every):
        assert slot_of(days, hour, weather, mode) == slot
        assert (mode_of(slot), *describe_slot(slot)) == (mode, days, hour, weather)


def test_a_slot_has_ten_bits_and_a_segment_all_of_its_own():
    """A phone of 0.8.0 that held a copy with a wider slot would take it for another road's."""
    assert SLOT_BITS == 10 and SLOTS <= 1024
    assert context_of(8812, 33) == 9_023_521
    for segment, slot in product((-(2**63), -1, 0, 2**63 - 1), (0, 767, 1023)):
        assert split(context_of(segment, slot)) == (segment, slot)
