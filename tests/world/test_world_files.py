from datetime import date

import numpy as np
import pytest

from hivewise.lab.world import Device, Event, columns, read_world, write_world
from hivewise.model.context import slot_of

BIG = 2**63 - 1
FILES = {
    "segments": f"segment,from_node,to_node,x,y,length_m,free_flow_s\n{BIG},1,2,-5.5,9,100,9\n"
    "7,2,1,0,0,100,9\n",
    "devices": 'Kind,Device\nfog,box\nphone,"a,b"\n',
    "observations": "at_s,device,segment,time,weather,seconds\n"
    f'2.5,"a,b",7,2027-01-09T08:10:00,rain,12.5\n,"a,b",{BIG},2027-01-04T23:59:59,snow,30\n',
    "questions": "at_s,device,segment,time,weather,actual_s\n"
    f"3,box,{BIG},08:59,rain,20\n1,box,7,23:00,fog,\n",
    "events": 'at_s,action,devices\n9,heal,"box a,b"\n4,partition,"box a,b"\n',
}


@pytest.fixture(autouse=True, params=["by row", "in bulk"])
def reader(request, monkeypatch):
    if request.param == "in bulk":
        monkeypatch.setattr(columns, "BULK_BYTES", 0)


def folder_with(path, **changes):
    for name, text in (FILES | changes).items():
        if text is not None:
            (path / f"{name}.csv").write_text(text)
    return path


def assert_is_the_example(world):
    assert world.devices == [Device("box", "fog", 0, True), Device("a,b", "phone", 200, True)]
    assert [segment.segment for segment in world.segments] == [BIG, 7]
    assert world.observations.segment.tolist() == [7, BIG]
    assert world.observations.is_history.tolist() == [False, True]
    assert world.observations.seconds.tolist() == [12.5, 30]
    assert world.questions.at_s.tolist() == [3, 1]
    assert np.isnan(world.questions.actual_s).tolist() == [False, True]
    assert world.question_slots().tolist() == [
        slot_of("weekend", 8, "rain"),
        slot_of("weekend", 23, "fog"),
    ]
    assert world.events == [Event(4, "partition", ("box", "a,b")), Event(9, "heal", ("box", "a,b"))]
    assert (world.today, world.duration_s) == (date(2027, 1, 9), 9)


def test_a_world_written_by_hand_is_read_exactly(tmp_path):
    assert_is_the_example(read_world(folder_with(tmp_path)))


def test_a_spreadsheets_numbers_and_capitals_change_nothing(tmp_path):
    devices = 'device,kind,capacity,dialable\nbox,Fog,,1.0\n"a,b",PHONE,200.0,TRUE\n'
    questions = FILES["questions"].replace(f"{BIG},", f"{BIG}.0,").replace("rain", "RAIN")
    assert_is_the_example(read_world(folder_with(tmp_path, devices=devices, questions=questions)))


def test_writing_and_reading_a_world_loses_nothing(tmp_path):
    write_world(read_world(folder_with(tmp_path)), tmp_path / "copy")
    assert_is_the_example(read_world(tmp_path / "copy"))


def test_a_devices_rows_come_history_first(tmp_path):
    world = read_world(folder_with(tmp_path))
    assert [rows.tolist() for rows in world.observations.by_device(2)] == [[], [1, 0]]


def test_a_map_and_devices_are_a_world(tmp_path):
    world = read_world(folder_with(tmp_path, observations=None, questions=None, events=None))
    assert (len(world.observations), len(world.questions), world.duration_s) == (0, 0, 0)


OBSERVED = "at_s,device,segment,time,weather,seconds\n"
ASKED = "at_s,device,segment,time,weather,actual_s\n"


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"segments": None}, "no segments.csv"),
        ({"devices": "device\nbox\n"}, "devices.csv.*kind"),
        ({"devices": "device,kind\nbox,fog\nbox,phone\n"}, "box more than once"),
        ({"devices": "device,kind\nbox,tram\n"}, "2: kind .*phone, fog.*'tram'"),
        ({"devices": "device,kind\nmy box,fog\n"}, "2: device .*no spaces"),
        ({"devices": "device,kind,capacity\nbox,fog,0\n"}, "2: capacity"),
        ({"observations": OBSERVED + ",who,7,2027-01-04T08:00:00,rain,1\n"}, "2: device .*'who'"),
        ({"observations": OBSERVED + ",box,8,2027-01-04T08:00:00,rain,1\n"}, "2: segment .*'8'"),
        ({"observations": OBSERVED + ",box,7,2027-13-04T08:00:00,rain,1\n"}, "2: time"),
        ({"observations": OBSERVED + ",box,7,2027-01-04T08:00:00Z,rain,1\n"}, "2: time"),
        ({"observations": OBSERVED + ",box,7,2027-01-04T08:00:00,rain,nan\n"}, "2: seconds"),
        ({"questions": ASKED + "1,box,7,08:10,rain,2\n" * 5000 + "1,box,7,25:35,rain,2\n"}, "5002"),
        ({"questions": ASKED + "1,box,7,08:10,hail,2\n"}, "2: weather .*'hail'"),
        ({"questions": ASKED + "1,box,7\n"}, "questions.csv.* 2"),
        ({"devices": "device,kind\n=1+1,fog\n"}, r"2: device .*none of = \+ - @"),
        ({"events": "at_s,action,devices\n1,block,box\n"}, "block at 1 s.*a b > c d"),
        ({"events": "at_s,action,devices\n1,kill,box > box\n"}, "kill at 1 s: only block"),
        (
            {
                "devices": 'device,kind\nbox,phone\n"a,b",phone\n',
                "events": 'at_s,action,devices\n1,block,"box > a,b"\n',
            },
            "no fog box",
        ),
        ({"events": "at_s,action,devices\n1,explode,box\n"}, "2: action"),
        ({"events": "at_s,action,devices\n1,kill,box who\n"}, "2: devices .*who"),
    ],
)
def test_a_mistake_is_named_by_file_line_and_cause(tmp_path, changes, complaint):
    with pytest.raises(ValueError, match=complaint):
        read_world(folder_with(tmp_path, **changes))
