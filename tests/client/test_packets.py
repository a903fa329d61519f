"""The packet path, in whichever build runs, and the choice between the builds."""

import errno
import gc
import select
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from random import Random

import pytest

from hivewise import _build
from hivewise.links.cipher import PortableCipher, make_cipher
from hivewise.node.runtime import datagrams
from hivewise.node.runtime.datagrams import Datagrams, arrival_of, open_socket


def receive(sock, batches, count):
    got = []
    while len(got) < count:
        assert select.select([sock], [], [], 30)[0]
        got += batches.receive(count - len(got))
    return got


def test_a_packet_opens_in_either_build_and_only_if_it_is_whole():
    rng = Random(16)
    key = rng.randbytes(16)
    ours, portable = make_cipher(key), PortableCipher(key)
    for size in [0, 1, 15, 16, 17, 100, 1160]:
        header, payload = (rng.getrandbits(32), rng.getrandbits(32)), rng.randbytes(size)
        packet = ours.seal(*header, payload)
        assert packet == portable.seal(*header, payload)
        for at in range(len(packet)):
            assert ours.open(packet[:at] + bytes([packet[at] ^ 1]) + packet[at + 1 :]) is None
            assert ours.open(packet[:at]) is None
        assert ours.open(packet) == payload
    with pytest.raises(Exception, match=r"32 bits|4294967295"):  # it would use a nonce again
        ours.seal(1, 1 << 32, b"")


def test_sessions_that_come_and_go_never_use_each_other_s_keys():
    rng, keys = Random(1), [bytes([n]) * 16 for n in range(4)]
    held = dict.fromkeys(keys)
    for number in range(500):
        key, other = rng.sample(keys, 2)
        if rng.random() < 0.3:
            held = dict.fromkeys(keys)  # the next cipher takes a freed one's place in memory
        cipher = held[key] = held[key] or make_cipher(key)
        assert cipher.open(PortableCipher(other).seal(1, number, b"theirs")) is None
        assert PortableCipher(key).open(cipher.seal(1, number, b"ours")) == b"ours"
        del cipher


def test_a_heap_on_huge_pages_keeps_its_objects_and_reuses_what_is_freed():
    program = """if True:
        import resource
        from hivewise.node.runtime.syscalls import use_huge_pages
        older = [[n] for n in range(300_000)]
        use_huge_pages()
        del older
        peaks = []
        for _ in range(3):
            use_huge_pages()
            rows = [[n] for n in range(700_000)]
            assert all(row == [n] for n, row in enumerate(rows))
            del rows
            peaks.append(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss)
        assert peaks[2] < 1.3 * peaks[0], peaks
    """
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.real_clock
def test_a_batch_goes_out_in_order_around_those_that_cannot():
    counters, began = Counter(), time.time()
    with open_socket(("127.0.0.1", 0)) as one, open_socket(("127.0.0.1", 0)) as other:
        out, to = Datagrams(one, counters), other.getsockname()
        bad = [("127.0.0.1", 0), ("127.0.0.1", 1 << 16), ("::1", 9), ("127.0.0.1\0", to[1])]
        for number in range(100):
            out.queue(bytes([number]) * number, to)
            if number % 10 == 0:
                out.queue(b"x", bad[number // 10 % len(bad)])
        out.flush()
        got = receive(other, Datagrams(other, counters), 100)
        assert [d[:2] for d in got] == [(bytes([n]) * n, one.getsockname()) for n in range(100)]
    assert all(began - 0.001 <= arrival_of(datagram) <= time.time() for datagram in got)
    assert counters == {"send_errors": 10}


@pytest.mark.real_clock
@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has many loopback addresses")
@pytest.mark.parametrize("bind", ["0.0.0.0", "::"])
def test_a_node_with_several_addresses_replies_to_each_peer_from_the_one_it_called(bind):
    try:
        box = open_socket((bind, 0))
    except OSError:
        pytest.skip("no IPv6 here")
    with box, open_socket(("127.0.0.1", 0)) as one, open_socket(("127.0.0.1", 0)) as other:
        port, batches = box.getsockname()[1], Datagrams(box, Counter())
        called = {one: ("127.0.0.2", port), other: ("127.0.0.3", port)}
        for phone, address in called.items():
            phone.sendto(b"hello", address)
        for datagram in receive(box, batches, 2):
            batches.queue(b"reply", datagram[1])
        batches.flush()
        for phone, address in called.items():
            assert receive(phone, Datagrams(phone, Counter()), 1)[0][:2] == (b"reply", address)


@pytest.mark.real_clock
@pytest.mark.parametrize("allowed_bytes", [1 << 20, 0])
def test_a_socket_whose_options_are_refused_still_works(monkeypatch, allowed_bytes):
    taken = []

    class Strict(socket.socket):
        def setsockopt(self, level, option, value):
            if option != socket.SO_RCVBUF or value > allowed_bytes:
                raise OSError(errno.ENOBUFS, "refused")
            taken.append(value)

    monkeypatch.setattr(socket, "socket", Strict)
    with open_socket(("127.0.0.1", 0)) as sock:
        sock.sendto(b"x", sock.getsockname())
        (datagram,) = receive(sock, Datagrams(sock, Counter()), 1)
    assert arrival_of(datagram) == pytest.approx(time.time(), abs=60)
    assert sum(taken) == allowed_bytes


def test_android_has_the_socket_options_of_linux(monkeypatch):
    numbers = {}
    for platform in ("linux", "android", "darwin"):
        monkeypatch.setattr(sys, "platform", platform)
        numbers[platform] = datagrams._option_numbers()
    assert numbers["android"] == numbers["linux"] != numbers["darwin"]


def test_compiled_modules_are_used_only_while_the_source_is_what_they_were_made_from(tmp_path):
    copy = shutil.copytree(_build.PACKAGE, tmp_path / "hivewise")
    program = "import hivewise._build; from hivewise.api import lag; print(lag.__file__)"

    def runs_compiled(**env):
        command = [sys.executable, "-c", program]
        found = subprocess.check_output(command, cwd=tmp_path, env=env, text=True)
        assert found.startswith(str(copy))
        return "/_compiled/" in found

    assert runs_compiled() == _build.is_fresh()
    assert not runs_compiled(HIVEWISE_BUILD="source")
    with (copy / "links/wire.py").open("a") as uncompiled:
        uncompiled.write("MAX_PAYLOAD = 1000\n")
    assert not runs_compiled()


@pytest.mark.parametrize("library", [_build.NATIVE, f"{_build.GROUP}__mypyc"])
@pytest.mark.long
def test_a_build_that_cannot_be_loaded_on_this_machine_gives_way_to_the_source(tmp_path, library):
    stale = None if _build.is_fresh() else shutil.ignore_patterns(_build.FOLDER.name)
    copy = shutil.copytree(_build.PACKAGE, tmp_path / "hivewise", ignore=stale)
    (folder := copy / _build.FOLDER.name).mkdir(exist_ok=True)
    (folder / _build.STAMP.name).write_text(_build.stamp_of([]))
    (folder / f"{library}{_build.SUFFIX}").write_bytes(b"for another machine")
    program = (
        "from hivewise import _build, embed; from hivewise.links.cipher import make_cipher;"
        "print(_build.PACKAGE.parent, make_cipher.__name__)"
    )
    said = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env={}, text=True)
    assert said == f"{tmp_path} PortableCipher\n"


@pytest.mark.real_clock
def test_a_thread_that_gets_in_while_another_reads_takes_none_of_its_datagrams():
    """On Python 3.11, making any tuple can run the collector, which can let another thread in."""
    got = {b"ours": [], b"theirs": []}

    def exchange(sock, tag):
        batches = Datagrams(sock, Counter())
        for _ in range(32):
            batches.queue(tag, sock.getsockname())
        batches.flush()
        select.select([sock], [], [], 30)
        got[tag] += batches.receive(32)

    def let_in(phase, _):
        if phase == "start" and threading.current_thread() is threading.main_thread():
            (thread := threading.Thread(target=exchange, args=(other, b"theirs"))).start()
            thread.join()

    threshold = gc.get_threshold()
    with open_socket(("127.0.0.1", 0)) as one, open_socket(("127.0.0.1", 0)) as other:
        gc.callbacks.append(let_in)
        gc.set_threshold(20)
        try:
            for _ in range(100):  # enough to use up the spare tuples, which start no collection
                exchange(one, b"ours")
        finally:
            gc.set_threshold(*threshold)
            gc.callbacks.remove(let_in)
    assert [{datagram[0] for datagram in got[tag]} for tag in got] == [{tag} for tag in got]


@pytest.mark.real_clock
@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has many loopback addresses")
def test_a_node_goes_on_replying_once_the_address_that_was_called_has_left_the_machine():
    counters = Counter()
    with open_socket(("0.0.0.0", 0)) as box, open_socket(("127.0.0.1", 0)) as phone:
        port, batches = box.getsockname()[1], Datagrams(box, counters)
        gone = socket.inet_aton("192.0.2.1")  # kept for documentation, so no machine has it
        batches._note_source(phone.getsockname(), bytes(4) + gone + gone)
        for data in (b"first", b"second"):
            batches.queue(data, phone.getsockname())
            batches.flush()
            reply = receive(phone, Datagrams(phone, Counter()), 1)[0]
            assert reply[:2] == (data, ("127.0.0.1", port))
    assert counters["send_errors"] == 0
