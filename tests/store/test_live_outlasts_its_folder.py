"""A rider who has turned deposits off is not opted in again by a lost data folder."""

import shutil

from hivewise.api.device import Switches


def test_the_stamp_keeps_a_rider_s_choice_to_be_asked_live(start, stop, tmp_path):
    start(tmp_path / "data", stamp=tmp_path / "stamp").switch(Switches(live=True))
    stop()
    shutil.rmtree(tmp_path / "data")
    assert start(tmp_path / "data", stamp=tmp_path / "stamp").wishes.live
