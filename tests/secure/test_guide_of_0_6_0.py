"""A network with no enrolment service is run by the commands of 0.6.0's guide."""

import json
import re
import shlex
from contextlib import closing
from pathlib import Path

import pytest

from tests.secure.machines import NODES, Machines, eventually, needs_tools

GUIDE = (Path(__file__).parent / "made_by_0_6_0/guide.txt").read_text()

pytestmark = needs_tools


@pytest.fixture
def machines(tmp_path, witness):
    with closing(Machines(tmp_path, GUIDE, witness)) as machines:
        yield machines


@pytest.mark.real_clock
@pytest.mark.long
def test_the_guide_leads_from_nothing_to_an_answer_and_through_routine_work(machines):
    del machines.unread["Install"]
    for heading in ("Enrol the devices", "Configure", "Run under systemd"):
        machines.follow(heading)
    assert not list((machines.root / "admin").rglob("device.key"))
    example = re.search(r"```python\n(.*?)```", GUIDE, flags=re.S)[1]
    assert "d-81f3" in machines.run(
        "admin", f"python -c {shlex.quote(example)}; hivewise ca show ca"
    )

    assert machines.follow("Get an answer") == "van-1\n"
    assert machines.ask("fog-b")["seconds"] == pytest.approx(62, abs=2)

    eventually(lambda: all(machines.ask(name).get("degraded") is False for name in NODES))
    assert machines.ask("fog-a")["node"].startswith("~")

    machines.follow("Back up and restore", until="A backup lacks")
    machines.follow("Add or retire a box", until="To bring a box back")
    assert "retired  fog-b" in machines.run("admin", "hivewise ca hubs ca")
    eventually(lambda: machines.warned("fog-b", "not on the list of hubs"))
    machines.follow("Add or retire a box")
    assert not machines.warned("fog-b", "list of hubs")
    listed = machines.run("admin", "hivewise ca hubs ca")
    assert "hub      fog-b" in listed
    machines.run(
        "admin", "hivewise ca revoke ca d-81f3; scp ca/revoked.pem fog-a:/etc/hivewise/credentials/"
    )
    machines.run("fog-a", "hivewise reload; sleep 1")

    machines.follow("Back up and restore", until="The node sees that")
    assert machines.run("admin", "hivewise ca hubs ca") == listed
    assert re.search("revoked .* d-81f3", machines.run("admin", "hivewise ca show ca"))
    assert json.loads(machines.get("van-1", "/v1/status"))["controls"]["share"] is False
    machines.follow("Back up and restore")
    machines.hear_from_the_van()

    before = machines.expiry("van-1")
    machines.follow("Renew a certificate")
    assert machines.expiry("van-1") > before + 360 * 86_400

    starts = machines.starts.copy()
    machines.follow("Restart the boxes")
    assert machines.starts - starts == {"fog-a": 1, "fog-b": 1}
    waited = machines.run("fog-b", "hivewise wait --seconds 1 2>&1 || echo failed; hivewise status")
    assert re.search("after 1 s, not yet: it has lately started.*\nfailed\n", waited)
    assert re.search("vouching +not yet", waited)
    machines.follow("Upgrade")
    machines.hear_from_the_van()
    eventually(lambda: machines.ask("fog-a").get("reason") == "catching_up")

    machines.follow("Update the map")
    assert (machines.root / "admin/batches").read_text() == "fog-a fog-b\n"
    machines.run("van-1", "sed s/^8812/8814/ trips.csv > new.csv; hivewise observe new.csv")
    machines.hear_from_the_van(8814)

    served = json.loads(machines.follow("Serve apps that run no node"))
    assert served["seconds"] == pytest.approx(62, abs=2)

    machines.follow("Replace the authority", until="Last, stop")
    machines.restart_all()
    machines.follow("Replace the authority")
    machines.hear_from_the_van()
    assert not any("trusted authority" in machines.log(name) for name in NODES)

    machines.run(
        "fog-b", "sed s/^8812/8813/ ../van-1/trips.csv > own.csv; hivewise observe own.csv"
    )
    eventually(lambda: machines.ask("van-1", 8813).get("node") == "fog-b")
    machines.follow("Revoke a device")
    assert (machines.neighbours("fog-a"), machines.neighbours("fog-b")) == ({"fog-b"}, {"fog-a"})
    eventually(lambda: machines.ask("van-1", 8813)["outcome"] == "refusal")
    eventually(lambda: machines.ask("fog-a")["outcome"] == "refusal")
    eventually(lambda: "it is revoked" in machines.log("van-1"))
    eventually(lambda: not machines.neighbours("van-1"))
    eventually(lambda: not json.loads(machines.get("van-1", "/v1/status"))["ready"])

    assert not [heading for heading, text in machines.unread.items() if "```sh" in text]
    assert not any("Traceback" in machines.log(name) for name in NODES)
