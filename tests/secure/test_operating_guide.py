"""The operators' pages, run as they are written."""

import json
import re
import shlex
import time
from contextlib import closing
from pathlib import Path

import pytest

from hivewise.links.authority import Authority
from hivewise.node.runtime.kept import read_bulletin
from tests.secure.machines import NODES, Machines, eventually, needs_tools

DOCS = Path(__file__).parents[2] / "docs"
GUIDE = "".join(
    (DOCS / f"{page}.md").read_text() for page in ("operating", "restarts", "certificates")
)
ROUTINE = (
    "Enrol a rider's phone", "Add or retire a box", "Update the map", "Change the calendar",
    "Renew a certificate", "Revoke a device",
)  # fmt: skip

pytestmark = needs_tools


@pytest.fixture
def machines(tmp_path, witness):
    with closing(Machines(tmp_path, GUIDE, witness)) as machines:
        yield machines


def entries(ca, source):
    lists = read_bulletin(source, Authority(ca).roots).lists
    return {mark for each in lists for mark in each.serials}


@pytest.mark.real_clock
def test_routine_work_touches_no_node(machines):
    for heading in ROUTINE:
        for block in re.findall(r"```\w+\n.*?```", machines.unread[heading], flags=re.S):
            assert block.startswith(("```sh\n# on admin\n", "```python")) and "ssh" not in block
            assert set(re.findall(r"(\S+):/", block)) <= {"enrol"}


@pytest.mark.real_clock
@pytest.mark.long
def test_the_guide_leads_from_nothing_to_an_answer_and_through_routine_work(machines):
    del machines.unread["Install"]
    show = "hivewise ca show /var/lib/service"
    for heading in ("Enrol the devices", "Start the service", "Configure", "Run under systemd"):
        machines.follow(heading)
    assert not list((machines.root / "admin").rglob("device.key"))
    for name in NODES:  # the boxes were enrolled for 30 days
        eventually(lambda name=name: machines.expiry(name) > time.time() + 89 * 86_400)

    alias = re.search(r"~\w+", machines.follow("Get an answer"))[0]
    assert machines.run("enrol", f"hivewise ca resolve /var/lib/service '{alias}'") == "van-1\n"
    assert machines.ask("fog-b")["seconds"] == pytest.approx(62, abs=2)

    eventually(lambda: all(machines.ask(name).get("degraded") is False for name in NODES))
    assert machines.ask("fog-a")["node"].startswith("~")

    example = re.search(r"```python\n(.*?)```", GUIDE, flags=re.S)[1]
    settings = "\n".join(re.findall(r'`(\w+ = ".*?")`', machines.unread["Enrol a rider's phone"]))
    machines.run("admin", f"echo '{settings}' > app.toml; python -c {shlex.quote(example)}")
    assert re.search("valid .* d-81f3", machines.run("enrol", show))

    machines.follow("Back up and restore", until="A backup lacks")
    machines.follow("Add or retire a box", until="To bring a box back")
    assert "retired  fog-b" in machines.run("admin", "hivewise ca hubs ca")
    eventually(lambda: machines.warned("fog-b", "not on the list of hubs"))
    machines.follow("Add or retire a box")
    eventually(lambda: not machines.warned("fog-b", "list of hubs"))
    listed = machines.run("admin", "hivewise ca hubs ca")
    assert "hub      fog-b" in listed
    ca, hub = machines.root / "admin/ca", machines.root / "fog-a/var/lib/hivewise"
    revoke = "hivewise ca revoke ca d-81f3; scp ca/delegation enrol:/var/lib/service/"
    machines.run("admin", revoke)
    revoked = entries(ca, ca / "revoked.pem")
    eventually(lambda: revoked <= entries(ca, hub))
    assert re.search("revoked .* d-81f3", machines.run("enrol", show))

    machines.follow("Back up and restore", until="The node sees that")
    assert machines.run("admin", "hivewise ca hubs ca") == listed
    assert revoked and revoked <= entries(ca, ca / "revoked.pem")
    assert json.loads(machines.get("van-1", "/v1/status"))["controls"]["share"] is False
    machines.follow("Back up and restore")
    machines.hear_from_the_van()

    starts = machines.starts.copy()
    machines.follow("Restart the boxes")
    assert machines.starts - starts == {"fog-a": 1, "fog-b": 1}
    waited = machines.run("fog-b", "hivewise wait --seconds 1 2>&1 || echo failed; hivewise status")
    assert re.search("after 1 s, not yet: it has lately started.*\nfailed\n", waited)
    assert re.search("vouching +not yet", waited)
    machines.follow("Upgrade")
    machines.hear_from_the_van()
    eventually(lambda: machines.ask("fog-a").get("reason") == "catching_up")

    shipped = machines.edition()
    machines.follow("Update the map")
    eventually(lambda: machines.edition() > shipped)
    first = machines.edition()
    machines.run("van-1", "sed s/^8812/8814/ trips.csv > new.csv; hivewise observe new.csv")
    machines.hear_from_the_van(8814)

    machines.follow("Change the calendar")
    eventually(lambda: machines.edition() > first)

    machines.hear_from_the_van()
    served = json.loads(machines.follow("Serve apps that run no node"))
    assert served["seconds"] == pytest.approx(62, abs=2)

    assert "hivewise_ready 1" in (machines.root / "admin/metrics").read_text()

    machines.follow("Replace the authority", until="Last, stop")
    eventually(lambda: not (machines.root / "van-1/etc/hivewise/credentials/token").exists())
    machines.restart_all()
    machines.follow("Replace the authority")
    machines.hear_from_the_van()
    assert not any("trusted authority" in machines.log(name) for name in NODES)

    machines.run(
        "fog-b", "sed s/^8812/8813/ ../van-1/trips.csv > own.csv; hivewise observe own.csv"
    )
    eventually(lambda: machines.ask("van-1", 8813).get("node") == "fog-b")
    machines.follow("Revoke a device")
    eventually(lambda: list(map(machines.neighbours, NODES[:2])) == [{"fog-b"}, {"fog-a"}])
    eventually(lambda: machines.ask("van-1", 8813)["outcome"] == "refusal")
    eventually(lambda: machines.ask("fog-a")["outcome"] == "refusal")
    eventually(lambda: "it is revoked" in machines.log("van-1"))
    eventually(lambda: not machines.neighbours("van-1"))
    eventually(lambda: not json.loads(machines.get("van-1", "/v1/status"))["ready"])

    assert not [heading for heading, text in machines.unread.items() if "```sh" in text]
    assert not any("Traceback" in machines.log(name) for name in NODES)
