"""What is happening in the city, in sentences for a reader who is new to it."""

from collections import Counter
from collections.abc import Sequence
from math import ceil
from typing import Final

from hivewise.api.meanings import REASONS
from hivewise.api.replies import Trip
from hivewise.routing.params import GRACE_S, TRUST_S

_NOTICEABLE: Final = 0.03
_MANY_REFUSED: Final = 0.25
"""Some roads are known to nobody, so a calm city refuses a few questions too."""


def about_trouble(
    killed: Sequence[str], cut_off: int, healed: bool, raining: bool, asleep: int, keepers: int
) -> str:
    said = ["The cut has healed."] if healed else []
    if killed:
        said.append(f"You killed {', '.join(killed)}, so questions must go another way.")
    if cut_off:
        said.append(f"{cut_off} western devices are cut off, and each side is on its own.")
    if asleep:
        who = "the keepers that run give" if keepers else "no keeper runs to give"
        said.append(f"{asleep} phones are asleep, and {who} the answers that they left.")
    if raining:
        said.append("It is raining, and phones are learning the wet roads.")
    return " ".join(said) or "Every device is in reach. Phones keep asking about random roads."


def about_the_cut(asker: str, is_west: bool, hubs: int, here: int, beyond: int) -> str:
    """For a refusal. It counts the hubs on the asker's side, and the road's experts on each."""
    opening = f"The cut keeps {asker} in the {'west' if is_west else 'east'}"
    if not hubs:
        return f"{opening}, and every hub is on the other side."
    if here:
        return f"{opening}, and no keeper that it reached there has this answer."
    if beyond:
        return f"{opening}, and every device that knows this road is on the other side."
    return f"{opening}, so it cannot tell whether a device on the other side knows this road."


def about_a_route(trip: Trip) -> str:
    """Why it is degraded, by the commonest reason among its legs."""
    if not trip.degraded:
        return ""
    reasons = Counter(leg.reply.reason for leg in trip.legs)
    for reason, legs in reasons.most_common():
        if reason is not None and reason != "unknown":
            return f"It is degraded. For {legs} of them, {REASONS.get(reason, reason)}."
    if guessed := sum(leg.source != "answer" for leg in trip.legs):
        return f"It is degraded, since the times of {guessed} of them are guessed."
    if trip.off_map_m:
        return "It is degraded, since the way between some of them is guessed."
    return "It is degraded: some of those devices may have waited in another queue, or made stops."


def about_labels(
    labels: Counter[str], replies: int, since_s: float | None, refused: int = 0,
    has_quorum: bool = True,
) -> str:  # fmt: skip
    """`since_s` is the time since a button broke or mended something, and None during a cut.

    A quorum is over a third of the fog boxes.
    """
    if not replies:
        return ""
    said = _about_labels(labels, replies, since_s, has_quorum)
    if refused / replies <= max(_MANY_REFUSED, labels.total() / replies):
        return said
    return f"{refused / replies:.0%} of questions are refused. {said}"


def _about_labels(
    labels: Counter[str], replies: int, since_s: float | None, has_quorum: bool
) -> str:
    if (share := labels.total() / replies) < _NOTICEABLE:
        return f"{'Hardly any' if share else 'No'} answer is marked degraded."
    reason = labels.most_common(1)[0][0]
    opening = f"{share:.0%} of replies are marked degraded:"
    if not has_quorum:
        return f"{opening} too few fog boxes run to vouch. That lasts until they return."
    if since_s is None and reason in ("catching_up", "expert_lost"):
        return f"{opening} a surer device may be on the other side."
    if reason == "catching_up" and since_s is not None and since_s < TRUST_S + GRACE_S:
        return (
            f"{opening} whoever was out of touch may have missed a surer device."
            f" That usually ends within {ceil(TRUST_S + GRACE_S - since_s)} s."
        )
    meaning = next((text for name, text in REASONS.items() if name == reason), reason)
    return f"{opening} {meaning}."
