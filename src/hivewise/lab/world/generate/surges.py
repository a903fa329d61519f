"""A surge as a city has one: not the same riders asking more, but many more riders."""

from typing import Final

import numpy as np

from hivewise.lab.world import Observations
from hivewise.lab.world.generate.draft import Draft
from hivewise.lab.world.generate.sleep import FROZEN_AFTER_S, OPEN_S

FACTOR: Final = 9
QUESTIONS_A_WAKING: Final = 5
_WARM_S: Final = 0.05


def ninefold(draft: Draft) -> None:
    """Phones wake, ask a few questions, and freeze. In the middle third nine times as many do."""
    rng, phones, seconds = draft.rng, draft.city.phones, draft.seconds
    if not len(draft.city.boxes):
        raise ValueError("this scenario needs at least one fog box")
    rate, awake_s = draft.rate / QUESTIONS_A_WAKING, OPEN_S + FROZEN_AFTER_S
    more = draft.arrivals((FACTOR - 1) * rate, seconds / 3, 2 * seconds / 3)
    wakes_s = np.sort(np.append(draft.arrivals(rate, -awake_s, seconds), more))
    waking = np.resize(rng.permutation(phones), len(wakes_s))  # each as seldom as it can
    for phone in phones.tolist():
        draft.devices[phone] = draft.devices[phone]._replace(dialable=False)
        freezes_s = 0.001
        for at_s in [*wakes_s[waking == phone].tolist(), np.inf]:
            if freezes_s < min(at_s - 0.01, seconds):
                draft.happen(freezes_s, "pause", [phone])
                draft.happen(min(at_s, seconds), "resume", [phone] * (at_s < seconds))
            freezes_s = max(at_s + awake_s, freezes_s)

    after_s = rng.uniform(_WARM_S, OPEN_S, (len(wakes_s), QUESTIONS_A_WAKING))
    after_s[:, 0] = _WARM_S
    asked_s = (wakes_s[:, None] + after_s).ravel()
    order = np.argsort(asked_s, kind="stable")
    order = order[(asked_s[order] > 0) & (asked_s[order] < seconds)]
    draft.asked_s = asked_s[order].round(5)
    draft.askers = waking.repeat(QUESTIONS_A_WAKING)[order].astype(np.int32)
    draft.topics = draft.demand.draw(len(order), rng)
    live = Observations.join(draft.live)
    draft.live = [live[live.device < len(draft.city.boxes)]]
