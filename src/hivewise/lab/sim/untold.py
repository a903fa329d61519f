"""Which of a schedule's outdated answers come of a change that no device could have passed on."""

from collections import Counter
from collections.abc import Sequence
from math import ceil, inf
from pathlib import Path
from typing import Final

import numpy as np

from hivewise.lab.check.findings import Findings, found
from hivewise.lab.check.news import News
from hivewise.lab.check.run import NEWS_S, Run
from hivewise.lab.check.tally import Judge
from hivewise.lab.world import Event

KINDS: Final = ("superseded", "outdated_deposit", "outdated_pool", "outdated_nearby")
_TWICE: Final = "pooled_twice"
_CHANCE_S: Final = 2.0
"""For a phone that has just started to find that its home is dead, and to tell another."""


def without_cause(
    folder: Path, findings: Findings, losses: Sequence[Event], known: Counter[str]
) -> Findings:
    """Those whose device has had its chance. `losses` are cuts that stand for heavy loss."""
    kinds = [kind for kind in KINDS if findings[kind]["count"]]
    if not (kinds or findings[_TWICE]["count"]):
        return {}
    judge, left = Judge(Run(folder, supposed=losses)), {}
    news = News(judge.run, judge.offers, judge.scores, judge.receipts)
    for kind in kinds:
        wrong = np.zeros(len(judge.scores.answered), bool)
        for reply, offer in zip(*news.outdated()[kind], strict=True):
            wrong[reply] |= _had_a_chance(judge, offer, reply, news.hub[reply])
        if kind == "superseded" and wrong.sum() <= ceil(judge.scores.answered.sum() / 1000):
            wrong[:] = False
        left[kind] = found(wrong, judge.scores.describe)
        if ended := findings[kind]["count"] - left[kind]["count"]:
            known[f"limit, a change that its device could not tell: {kind}"] += ended
    # Only the revocation of its old key shows that a wiped phone's two aliases are one device.
    replies, offered = news.pooled_twice()
    offers, due_s = judge.offers, judge.scores.asked.due_s
    wiped_s = judge.run.timeline.next_wipe(offers.device[offered], offers.at_s[offered])
    excused = np.unique(replies[abs(due_s[replies] - wiped_s) < _CHANCE_S])
    known += Counter({f"a new key that outran the old one's revocation: {_TWICE}": len(excused)})
    wrong = np.isin(np.arange(len(due_s)), np.setdiff1d(replies, excused))
    return left | {_TWICE: found(wrong, judge.scores.describe)}


def _had_a_chance(judge: Judge, offer: int, reply: int, hub: int) -> bool:
    """Whether it has run in reach of that hub, and of a box that it is sure to have heard of.

    A hub that has lost its disk since may have held the only copy.
    """
    timeline, rows, hubs = judge.run.timeline, np.array([offer]), np.array([hub])
    since_s, by_s = judge.offers.changed_s[rows], judge.scores.asked.due_s[reply] - NEWS_S
    device, is_fog = judge.offers.device[offer], judge.run.is_fog
    if judge.receipts.replaced_s(rows)[0] < by_s or is_fog[device] or not is_fog.any():
        return True
    if timeline.next_wipe(judge.offers.device[rows], judge.offers.at_s[rows])[0] <= since_s[0]:
        return True  # the authority tells of that
    lost_s = np.minimum(timeline.next_loss(hubs, since_s), timeline.next_wipe(hubs, since_s))[0]
    from_s = np.arange(lost_s if lost_s < by_s + NEWS_S else since_s[0], by_s, _CHANCE_S / 4)
    window, devices = (from_s, from_s + _CHANCE_S), np.full(len(from_s), device)
    able = timeline.running_since(devices, *window) < inf
    able &= timeline.reach.throughout(devices, np.full(len(from_s), hub), *window)
    able &= timeline.running_since(np.full(len(from_s), hub), *window) < inf
    added = {one for event in timeline.events if event.action == "absent" for one in event.devices}
    for box in set(np.flatnonzero(judge.run.is_fog).tolist()) - added:
        its = np.full(len(from_s), box), *window
        if np.any(
            able & timeline.reach.throughout(devices, *its) & (timeline.running_since(*its) < inf)
        ):
            return True
    return False
