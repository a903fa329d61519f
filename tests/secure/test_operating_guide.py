"""Runs the commands of the operators' pages, with a folder and a loopback address a machine."""

import json
import re
import shlex
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

import pytest

DOCS = Path(__file__).parents[2] / "docs"
GUIDE = "".join(
    (DOCS / f"{page}.md").read_text() for page in ("operating", "restarts", "certificates")
)
READY = re.search(r"curl .*/readyz", GUIDE)[0]
PROGRAMS = Path(sys.executable).parent
ADDRESSES = {"admin": "127.0.0.5", "fog-a": "127.0.0.2", "fog-b": "127.0.0.3", "van-1": "127.0.0.4"}
NODES = ("fog-a", "fog-b", "van-1")
STAND_INS = """
scp() { cp "$@"; }
chown() { test -e "${@: -1}"; }
hostname() { echo "$MACHINE"; }
sleep() { (( $1 >= 10 )) || command sleep "$1"; }
"""

pytestmark = pytest.mark.skipif(
    sys.platform != "linux" or not all(map(shutil.which, ["bash", "curl", "openssl"])),
    reason="the guide is for Linux, with curl and openssl",
)


def free_port(kind):
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.2", 0))
        return str(probe.getsockname()[1])


def eventually(condition):
    deadline = time.monotonic() + 60
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return result


class Machines:
    def __init__(self, root):
        self.root, self.services, self.starts = root, {}, Counter()
        self.ports = {
            "7400": free_port(socket.SOCK_DGRAM),
            "7401": free_port(socket.SOCK_STREAM),
            "7443": free_port(socket.SOCK_STREAM),
        }
        for name in ADDRESSES:
            (root / name / "etc/systemd/system").mkdir(parents=True)
        (root / "bin").mkdir()
        (root / "bin/ssh").write_text(f'#!/bin/sh\necho "$*" >> {root}/ssh\n')
        (root / "bin/ssh").chmod(0o755)
        sections = re.split(r"^## (.*)\n", GUIDE, flags=re.M)[1:]
        self.unread = dict(zip(sections[::2], sections[1::2], strict=True))

    def follow(self, heading, until="\0"):
        """Returns what the last block printed."""
        section, _, rest = self.unread.pop(heading).partition(until)
        if rest:
            self.unread[heading] = rest
        blocks = re.findall(r"```sh\n# on (.*?)\n(.*?)```", section, flags=re.S)
        outputs = [self.run(name, text) for names, text in blocks for name in names.split(", ")]
        return outputs[-1]

    def run(self, name, script):
        output = ""
        for part in re.split(r"^(systemctl .*)\n", self.localise(name, script), flags=re.M):
            if part.startswith("systemctl"):
                self.stop(name)
                if " stop " not in part:
                    self.start(name)
                continue
            command = ["bash", "-euc", STAND_INS + part]
            done = subprocess.run(command, capture_output=True, text=True, **self.shell(name))
            assert done.returncode == 0, f"{name}: {part}\n{done.stdout}{done.stderr}"
            output += done.stdout
        self.run_remote_commands(name)
        return output

    def run_remote_commands(self, caller):
        """`ssh` only notes them. Here a hub need only be ready, as vouching would take minutes."""
        noted = self.root / "ssh"
        lines = noted.read_text().splitlines() if noted.exists() else []
        noted.unlink(missing_ok=True)
        for name, command in (line.split(" ", 1) for line in lines):
            command = command.replace(f"{self.root}/{caller}/", "/").replace(" && ", "\n")
            self.run(name, command.replace("hivewise wait", READY))

    def localise(self, name, script):
        script = re.sub(r":(7400|7401|7443)\b", lambda port: f":{self.ports[port[1]]}", script)
        script = re.sub(r"127\.0\.0\.1|0\.0\.0\.0", ADDRESSES[name], script)
        script = script.replace("192.0.2.1", ADDRESSES["fog-a"])
        script = script.replace("192.0.2.2", ADDRESSES["fog-b"])
        script = re.sub(r"\bscp ([\w-]+):(?!/)", rf"scp {self.root}/\1/", script)
        script = re.sub(
            r"(?:([$\w-]+):)?/(etc|var)/",
            lambda path: f"{self.root}/{path[1] or name}/{path[2]}/",
            script,
        )
        return script.replace("/opt/hivewise/bin", str(PROGRAMS))

    def shell(self, name):
        home = self.root / name
        variables = {
            "PATH": f"{self.root}/bin:{PROGRAMS}:/usr/local/bin:/usr/bin:/bin",
            "HOME": str(home),
            "MACHINE": name,
            "HIVEWISE_CONFIG": str(home / "etc/hivewise/hivewise.toml"),
        }
        return {"cwd": home, "env": variables}

    def stop(self, name):
        if (service := self.services.pop(name, None)) is not None:
            eventually(lambda: self.log(name).count(" is up") == self.starts[name])
            service.terminate()
            assert service.wait(60) == 0

    def start(self, name):
        self.starts[name] += 1
        unit = (self.root / name / "etc/systemd/system/hivewise.service").read_text()
        command = shlex.split(re.search(r"ExecStart=(.*)", unit)[1])
        with (self.root / name / "journal").open("a") as log:
            self.services[name] = subprocess.Popen(command, stderr=log, **self.shell(name))

    def restart_all(self):
        for name in NODES:
            self.run(name, f"systemctl restart hivewise\n{READY}")

    def log(self, name):
        return (self.root / name / "journal").read_text()

    def get(self, name, path):
        token = (self.root / name / "var/lib/hivewise/token").read_text().strip()
        url = f"http://{ADDRESSES[name]}:{self.ports['7401']}{path}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return reply.read().decode()

    def ask(self, name, segment=8812):
        return json.loads(self.get(name, f"/v1/ask?segment={segment}&time=08:10&weather=rain"))

    def neighbours(self, name):
        return set(json.loads(self.get(name, "/v1/status"))["neighbours"])

    def edition(self):
        """0 unless all have the same."""
        numbers = {json.loads(self.get(name, "/v1/status"))["edition"] for name in NODES}
        return numbers.pop() if len(numbers) == 1 else 0

    def warned(self, name, text):
        return any(text in each for each in json.loads(self.get(name, "/v1/status"))["warnings"])

    def expiry(self, name):
        gauge = r"^hivewise_certificate_expiry_timestamp_seconds (.*)"
        return float(re.search(gauge, self.get(name, "/metrics"), flags=re.M)[1])

    def hear_from_the_van(self, segment=8812):
        """Nobody else knows these roads."""
        eventually(lambda: all("seconds" in self.ask(name, segment) for name in NODES))


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    yield machines
    for name, service in machines.services.items():
        service.kill()
        service.wait()
        print(f"{name}:\n{machines.log(name)}")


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
    first = eventually(machines.edition)
    machines.run("van-1", "sed s/^8812/8814/ trips.csv > new.csv; hivewise observe new.csv")
    machines.hear_from_the_van(8814)

    machines.follow("Change the calendar")
    eventually(lambda: machines.edition() > first)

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

    of_a_box, of_a_phone = (machines.get(name, "/metrics") for name in ("fog-a", "van-1"))
    for name in re.findall(r"hivewise_\w+", machines.unread["Watch it"]):
        assert name in (of_a_phone if name == "hivewise_routing_labelling" else of_a_box)
    assert not [heading for heading, text in machines.unread.items() if "```sh" in text]
    assert not any("Traceback" in machines.log(name) for name in NODES)
