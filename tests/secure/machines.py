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
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

READY = "curl -fs --retry 30 --retry-delay 1 --retry-all-errors http://127.0.0.1:7401/readyz"
ASK = "/v1/ask?deadline_ms=5000&"
PROGRAMS = Path(sys.executable).parent
ADDRESSES = {
    "admin": "127.0.0.5",
    "fog-a": "127.0.0.2",
    "fog-b": "127.0.0.3",
    "van-1": "127.0.0.4",
    "enrol": "127.0.0.7",
}
NODES = ("fog-a", "fog-b", "van-1")
STAND_INS = """
scp() { cp "$@"; }
chown() { test -e "${@: -1}"; }
hostname() { echo "$MACHINE"; }
sleep() { (( $1 >= 10 )) || command sleep "$1"; }
"""

needs_tools = pytest.mark.skipif(
    sys.platform != "linux" or not all(map(shutil.which, ["bash", "curl", "openssl"])),
    reason="the guide is for Linux, with curl and openssl",
)


def free_ports():
    """They are held together, or two might be the same."""
    with ExitStack() as probes:
        for port in "7400", "7401", "7443", "7480":
            kind = socket.SOCK_DGRAM if port == "7400" else socket.SOCK_STREAM
            (probe := probes.enter_context(socket.socket(type=kind))).bind(("127.0.0.2", 0))
            yield port, str(probe.getsockname()[1])


def eventually(condition):
    deadline = time.monotonic() + 60
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return result


class Machines:
    def __init__(self, root, guide, witness):
        self.witness = witness
        self.root, self.services, self.starts = root, {}, Counter()
        self.ports = dict(free_ports())
        for name in ADDRESSES:
            (root / name / "etc/systemd/system").mkdir(parents=True)
            (root / name / "var/lib").mkdir(parents=True)
        (root / "bin").mkdir()
        (root / "bin/ssh").write_text(f'#!/bin/sh\necho "$*" >> {root}/ssh\n')
        (root / "bin/ssh").chmod(0o755)
        sections = re.split(r"^## (.*)\n", guide, flags=re.M)[1:]
        self.unread = dict(zip(sections[::2], sections[1::2], strict=True))

    def follow(self, heading, until="\0"):
        """Returns what the last block printed."""
        section, _, rest = self.unread.pop(heading).partition(until)
        if rest:
            self.unread[heading] = rest
        blocks = re.findall(r"```sh\n# on (.*?)\n(.*?)```", section, flags=re.S)
        for names, text in blocks:
            for name in names.split(", "):
                block, asks = partial(self.run, name, text), "hivewise ask " in text
                output = self.witness.once_more_if_stalled(block) if asks else block()
        return output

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
        script = re.sub(r":(7400|7401|7443|7480)\b", lambda port: f":{self.ports[port[1]]}", script)
        # Only `hivewise ask` is held to the default deadline.
        script = script.replace("/v1/ask?", ASK)
        script = re.sub(r"127\.0\.0\.1|0\.0\.0\.0", ADDRESSES[name], script)
        script = script.replace("192.0.2.1", ADDRESSES["fog-a"])
        script = script.replace("192.0.2.2", ADDRESSES["fog-b"])
        script = script.replace("192.0.2.3", ADDRESSES["enrol"])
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
        if (service := self.services.get(name)) is not None:
            eventually(lambda: self.log(name).count(" is up") == self.starts[name])
            service.terminate()
            assert service.wait(60) == 0
            del self.services[name]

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
        return json.loads(self.get(name, f"{ASK}segment={segment}&time=08:10&weather=rain"))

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

    def close(self):
        for name, service in self.services.items():
            service.kill()
            service.wait()
            print(f"{name}:\n{self.log(name)}")
