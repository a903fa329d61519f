"""What a rush costs the promises."""

import pytest

from tests.known.issues import known_issue, should
from tests.sim.test_copies_grace import overrun_s, slow_the_phone


@pytest.mark.long
@known_issue("2840, a phone whose hub was lately busy sends no pleas")
def test_a_slow_phone_has_its_label_just_after_a_rush():
    late_s = overrun_s(13, slow_the_phone(3.0))  # on this seed the phone has met a strained hub
    should(late_s < 0, f"no label {late_s:.2f} s too late")
