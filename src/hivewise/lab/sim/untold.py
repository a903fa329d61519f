"""The superseded answers of a schedule whose change no design could have brought to their hub.

journal/excuses.md has the proof.
"""

from functools import cache, partial

import numpy as np

from hivewise.lab.check.lookup import Bools
from hivewise.lab.check.news import News
from hivewise.lab.check.run import NEWS_S
from hivewise.lab.check.spread import spread
from hivewise.lab.check.tally import Judge


def untold(judge: Judge) -> Bools:
    """A change passes between any two hubs, or its device and a hub, that run together for 1 s."""
    run, offers, scores = judge.run, judge.offers, judge.scores
    hubs, excused = News(run, offers, scores, judge.receipts).hub, scores.superseded.copy()
    knowers = cache(partial(spread, run))
    for reply in np.flatnonzero(excused):
        offer, due_s = scores.offered[reply], scores.asked.due_s[reply]
        excused[reply] = not any(
            knower == hubs[reply] and from_s + NEWS_S < due_s < to_s
            for knower, from_s, to_s in knowers(offers.device[offer], offers.changed_s[offer])
        )
    return excused
