"""When and how a node calls the service."""

import asyncio
import subprocess
from collections import Counter
from contextlib import nullcontext, suppress
from types import SimpleNamespace as Stub

import pytest

from hivewise.api.enrolment import News
from hivewise.api.errors import NotAllowed, Unavailable
from hivewise.node import enrolling
from hivewise.node.fetching import Copies, _context, trusting
from hivewise.pki.identity import DAY_S


class Node:
    """A real `Enrolling` in virtual time, whose service always says to come back in a year."""

    def __init__(self, folder, monkeypatch, kind="phone"):
        self.now, self.visits, self._end = 1000.0, [], 0.0
        clock = Stub(time=lambda: self.now, monotonic=lambda: self.now)
        monkeypatch.setattr(enrolling, "time", clock)
        never_set = Stub(is_set=bool, wait=self._sleep)
        waits = Stub(Event=lambda: never_set, timeout=self._timeout)
        monkeypatch.setattr(enrolling, "asyncio", waits)
        config = Stub(credentials=folder, data=folder, kind=kind)
        config.enrolment_urls, config.enrolment_trust = ["http://127.0.0.1:1"], None
        self.enrolling, self.routed = enrolling.Enrolling(config), Stub(ready=True, shared_s=None)
        self.routed.settled, self.routed.neighbours = True, []
        self.enrolling._bring_up_to_date = self._visit
        self.peering = Stub(admitted=True, wire=None, service_failure="")
        self.peering.credentials = Stub(expires_at=90 * DAY_S)
        self.desk = Stub(router=Stub(status=lambda: self.routed), replies=Counter())
        self.driver = nullcontext()

    async def _visit(self, _):
        self.visits.append(self.now)
        self.enrolling._write({}, News(("a:1",), 0, 365 * DAY_S, 90 * DAY_S))

    def _timeout(self, seconds):
        self._wait_s = seconds
        return nullcontext()

    async def _sleep(self):
        self.now += self._wait_s
        if self.now >= self._end:
            raise asyncio.CancelledError

    async def visits_in(self, seconds):
        self._end, self.visits = self.now + seconds, []
        with suppress(asyncio.CancelledError):
            await self.enrolling._keep(self)
        return len(self.visits)


async def test_a_node_calls_before_its_certificate_ends_whatever_it_was_told(tmp_path, monkeypatch):
    node = Node(tmp_path, monkeypatch)
    node.peering.credentials.expires_at = node.now + 1000
    assert [await node.visits_in(seconds) for seconds in (10, 480, 20)] == [1, 0, 1]


@pytest.mark.parametrize(
    "trouble", ["refused", "not ready", "no route", "no receipt", "no hub", "a box"]
)
async def test_a_node_in_trouble_calls_soon_and_then_ever_less_often(
    tmp_path, monkeypatch, trouble
):
    node = Node(tmp_path, monkeypatch, "fog" if trouble == "a box" else "phone")
    assert [await node.visits_in(seconds) for seconds in (10, 3600)] == [1, 0]
    node.peering.admitted = trouble not in ("refused", "a box")
    node.routed.ready, node.routed.shared_s = trouble != "not ready", trouble == "no receipt"
    node.routed.settled = trouble != "no hub"
    node.desk.replies[False, "no_route"] += trouble == "no route"
    assert await node.visits_in(30)
    assert await node.visits_in(3600) < (260 if trouble == "a box" else 25)


def test_a_box_remembers_only_so_many_registers(tmp_path, monkeypatch):
    own = Node(tmp_path, monkeypatch, "fog").enrolling
    for number in range(500):
        own._notes.add_retired(News((), 0, 2, 60, read_to={f"{number:016}": 1}))
    assert len(own._notes.read_to) <= 32 and f"{499:016}" in own._notes.read_to


@pytest.mark.parametrize(
    ("other", "outcome"), [(b"news", None), (NotAllowed(), NotAllowed), (OSError(), Unavailable)]
)
def test_a_refusal_is_final_only_from_every_copy(other, outcome):
    copies, replies = Copies(["a", "b"], None), [NotAllowed(), other]

    def fetch(*_):
        if isinstance(reply := replies.pop(0), Exception):
            raise reply
        return reply

    copies._fetch = fetch
    with pytest.raises(outcome) if outcome else nullcontext():
        assert copies.call("enrol") == b"news"


def test_each_call_trusts_the_file_as_it_is_then_unless_it_is_unusable(tmp_path):
    def make(name):
        words = (
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout k -out tls.pem"
        )
        line = ["openssl", *words.split(), "-subj", f"/CN={name}"]
        subprocess.run(line, cwd=tmp_path, check=True, capture_output=True)

    def trusted():
        return str(copies._connect("https", "127.0.0.1")._context.get_ca_certs())

    make("before")
    copies = Copies(["https://127.0.0.1"], tmp_path / "tls.pem")
    make("since")
    assert "since" in trusted()
    (tmp_path / "tls.pem").write_text("cut short")
    assert "since" in trusted()


def test_public_authorities_are_trusted_where_the_system_has_none(tmp_path, monkeypatch):
    for name in ("SSL_CERT_FILE", "SSL_CERT_DIR"):
        monkeypatch.setenv(name, str(tmp_path / "none"))
    _context.cache_clear()
    assert trusting(None, "enrolment_trust").cert_store_stats()["x509_ca"] > 50
