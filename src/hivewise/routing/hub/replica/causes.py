"""The causes for which a keeper does not vouch, in the words that an operator reads."""

from typing import Final

CAUSES: Final = {
    "no_quorum": "it hears too few of the boxes, or some have a newer list",
    "started": "it has lately started",
    "break": "it was lately cut off, stalled, or too slow to take changes in",
    "shut": "changes may lately have failed to reach it, or it was too busy to let phones in",
    "not_whole": "it is catching up on some zones",
    "backlog": "a change to some of its zones is overdue at another box",
    "missed": "a change to some of its zones may lately have been lost on its way",
    "new_zone": "it has lately gained zones",
    "apart": "the question or its asker relied on a box that was lately out of touch with it",
    "other_day": "its calendar has that date as another kind of day",
}
