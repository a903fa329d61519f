"""What is left of a deposit when its keeper knows of a later record, but cannot keep that one.

An answer stays only if the later record shows that very answer. Like confidences prove nothing,
since other trips often give the same.
"""

from collections.abc import Callable

from msgspec.structs import replace

from hivewise.routing.messages import Item, Offered, Record


def trimmed(old: Record, stands: Callable[[Item], bool], offers: list[Offered]) -> Record:
    """The later record has those `offers`. They count for labels where no answer is left.

    It may have been sent after a midnight, so an answer that was to come can show that one stands.
    """
    every = [*old.items, *[one for _, items in old.coming for one in items]]
    kept = {(one.segment, one.slot) for one in every if stands(one)}
    items = [one for one in old.items if (one.segment, one.slot) in kept]
    coming = [(ms, [i for i in its if (i.segment, i.slot) in kept]) for ms, its in old.coming]
    bare = [Offered(o.segment, o.slot, o.confidence) for o in offers]
    bare = [one for one in bare if (one.segment, one.slot) not in kept]
    return replace(old, items=items, offers=bare, coming=[one for one in coming if one[1]])
