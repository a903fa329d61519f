"""Hubs count answers as riders get them."""

from types import SimpleNamespace as Stub

import pytest

from hivewise.routing.hub.answer.query import Judged


@pytest.mark.source
def test_an_answer_that_its_asker_will_label_is_not_counted_as_vouched_for():
    judged = Judged()
    for outdated in (False, True, True):
        judged.count(Stub(age_ms=0, reason="", answer=Stub(outdated=outdated)))
    assert (judged.counts["judged_vouched"], judged.counts["judged_degraded"]) == (1, 2)
