"""What is happening in the city, in sentences for a reader who is new to it."""

from collections import Counter
from collections.abc import Sequence
from math import ceil
from typing import Final

from hivewise.api.meanings import REASONS
from hivewise.routing.params import GRACE_S, OFFER_MEMORY_S, TRUST_S, UNAIDED_S

_NOTICEABLE: Final = 0.03
_MANY_REFUSED: Final = 0.25
"""Some roads are known to nobody, so a calm city refuses a few questions too."""
_WAITS: Final[dict[str, list[tuple[float, str]]]] = {
    "catching_up": [
        (TRUST_S, "whoever was out of touch may have missed a surer device"),
        (UNAIDED_S, "some hubs had no other to catch up from"),
    ],
    "expert_lost": [(OFFER_MEMORY_S, "a surer device has gone silent, and is still remembered")],
}
"""How long after the trouble each label can last, and why. The usual case comes first."""


def about_trouble(killed: Sequence[str], cut_off: int, healed: bool, raining: bool) -> str:
    said = ["The cut has healed."] if healed else []
    if killed:
        said.append(f"You killed {', '.join(killed)}, so questions must go another way.")
    if cut_off:
        said.append(f"{cut_off} western devices are cut off, and each side answers on its own.")
    if raining:
        said.append("It is raining, and phones are learning the wet roads.")
    return " ".join(said) or "Every device is in reach. Phones keep asking about random roads."


def about_labels(
    labels: Counter[str], replies: int, since_s: float | None, refused: int = 0
) -> str:
    """`since_s` is the time since a button broke or mended something, and None during a cut."""
    if not replies:
        return ""
    said = _about_labels(labels, replies, since_s)
    if refused / replies <= max(_MANY_REFUSED, labels.total() / replies):
        return said
    return f"{refused / replies:.0%} of questions are refused. {said}"


def _about_labels(labels: Counter[str], replies: int, since_s: float | None) -> str:
    if (share := labels.total() / replies) < _NOTICEABLE:
        return f"{'Hardly any' if share else 'No'} answer is marked degraded."
    reason = labels.most_common(1)[0][0]
    opening = f"{share:.0%} of replies are marked degraded:"
    if since_s is None:
        return f"{opening} a surer device may be on the other side."
    waits = [(ceil(lasts_s + GRACE_S - since_s), why) for lasts_s, why in _WAITS.get(reason, [])]
    match [(left_s, why) for left_s, why in waits if left_s > 0]:
        case [(left_s, why), (worst_s, _)]:
            return f"{opening} {why}. That usually ends within {left_s} s, at worst {worst_s} s."
        case [(left_s, why)]:
            return f"{opening} {why}. That should end within {left_s} s."
    meaning = next((text for name, text in REASONS.items() if name == reason), reason)
    return f"{opening} {meaning}."
