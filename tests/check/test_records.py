import signal
import subprocess
import sys

import polars as pl

from hivewise.lab.merge import merge
from hivewise.lab.records import ReplyLog, replies_part
from hivewise.routing.interface import Outcome

DOOMED_NODE = """
import os, signal, sys
from pathlib import Path
from hivewise.lab.recorder import Recorder
from hivewise.model.context import SLOT_BITS

assert not {"numpy", "polars"} & set(sys.modules)
recorder = Recorder.on_disk(Path(sys.argv[1]), "../phone", lambda: 101.5)
for query_id in range(10_000):
    recorder.visited(query_id, query_id % 10 != 0)
recorder.acknowledged([("trip, first", 8812 << SLOT_BITS | 33)])
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_records_survive_sigkill_and_restarts(tmp_path):
    for _ in range(2):
        node = subprocess.run([sys.executable, "-c", DOOMED_NODE, tmp_path])
        assert node.returncode == -signal.SIGKILL
    merge(tmp_path, zero_s=100)
    assert pl.read_csv(tmp_path / "visits.csv")["id"].to_list() == [*range(10_000)] * 2
    assert pl.read_csv(tmp_path / "load.csv").rows() == [("../phone", 1, 18_000, 2_000)]
    ack = (1.5, "../phone", "trip, first", 8812, 8, "rain", "weekday", None)
    assert pl.read_csv(tmp_path / "acks.csv").rows() == [ack] * 2


def test_a_reply_torn_by_a_power_cut_spoils_no_other(tmp_path):
    for part in range(2):
        log = ReplyLog(tmp_path, part)
        log.outcome(part, 1.0, 7, Outcome(["a"], None, "busy"))
        log.close()
    with replies_part(tmp_path, 0).open("ab") as file:
        file.write(b'{"question":5,"replied_s":1.2\0\0\0\0')
    merge(tmp_path, zero_s=0)
    assert pl.read_csv(tmp_path / "replies.csv")["question"].to_list() == [0, 1]
