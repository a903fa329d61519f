"""What bench.hub sets a hub beside: the same packets in C, Valkey's GET, and a request by NATS.

Each server is pinned to the hub's core and asked flat out, with uneven keys and one question to a
packet. Every answer is checked. Valkey and NATS encrypt nothing.
"""

import asyncio
import multiprocessing
import re
import select
import shutil
import socket
import subprocess
import time
from collections import Counter
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random

import uvloop

from hivewise.links.cipher import make_cipher
from hivewise.node.runtime.datagrams import Datagrams, open_socket

HOST = "127.0.0.1"
KEYS = range(50_000)
UNDER_WAY = 224
"""Questions at once, from all the senders. They fit a hub's short buffer, unless it has shrunk."""
_LOST_S = 0.4


def uneven(keys, count=1_000_000):
    """A list to draw from, in which the nth most popular key has 1/n of the first's share."""
    rng = Random(2)
    return rng.choices(
        rng.sample(keys, len(keys)), [1 / (n + 1) for n in range(len(keys))], k=count
    )


def processor_s(pid):
    stats = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(stat.read_text().split()[0]) for stat in stats) / 1e9


def exchange(packets, window, address, began, seconds, take):
    """Keeps a window of questions under way, and returns how many were sent.

    `take` is given each packet that comes back, and says how many replies were in it.
    """
    sent = replied = 0
    with open_socket((HOST, 0)) as sock:
        datagrams = Datagrams(sock, Counter())
        time.sleep(max(began - time.monotonic(), 0))
        while True:
            until = replied + window if time.monotonic() < began + seconds else 0
            for packet in packets[sent:until]:
                datagrams.queue(packet, address)
                sent += 1
            datagrams.flush()
            time.sleep(0.0001)  # so the server seldom pays for waking this process
            if not select.select([sock], [], [], _LOST_S)[0]:
                return sent
            replied += sum(take(datagram[0]) for datagram in datagrams.receive(window))


def report(name, parts, seconds, used_s):
    asked, right = map(sum, zip(*parts, strict=True))
    print(
        f"{name:>8}: {right / seconds:8,.0f} right a second, {used_s / max(right, 1) * 1e6:.2f} us"
        f" each, {used_s / seconds:.0%} busy, {asked - right} of {asked:,} not right",
        flush=True,
    )


def _ask_roof(address, asked, senders, began, seconds, number):
    ciphers, rng = [make_cipher(bytes([n]) * 16) for n in range(250)], Random(number)
    keys = [key.to_bytes(2) for key in rng.choices(asked, k=int(500_000 * seconds / senders))]
    packets = [
        ciphers[n % 250].seal(n % 250, n, n.to_bytes(8) + key * 18) for n, key in enumerate(keys)
    ]
    replies = []

    def take(reply):
        replies.append(reply)
        return 1

    sent = exchange(packets, UNDER_WAY // senders, address, began, seconds, take)
    texts = {ciphers[reply[3]].open(reply) for reply in replies}
    return sent, sum(text[8:] == keys[int.from_bytes(text[:8])] * 60 for text in texts)


def _value(key):
    return b"%06d" % key * 20


class _Asker(asyncio.Protocol):
    """One question at a time. `talk` gives the next one, with the only right reply."""

    def __init__(self, talk, greeting):
        self.talk, self.greeting, self.heard, self.wanted = talk, greeting, b"", None
        self.asked = self.right = self.until = 0

    def connection_made(self, transport):
        self.write = transport.write
        self.write(self.greeting)

    def ask(self):
        question, self.wanted = self.talk()
        self.heard, self.asked = b"", self.asked + 1
        self.write(question)

    def data_received(self, data):
        self.heard = (self.heard + data).replace(b"PING\r\n", b"")
        if self.wanted is not None and len(self.heard) >= len(self.wanted):
            self.right, self.wanted = self.right + (self.heard == self.wanted), None
            if time.monotonic() < self.until:
                self.ask()


class _Responder(_Asker):
    def data_received(self, data):
        heard, end, replies = self.heard + data, 0, []
        for found in re.finditer(rb"MSG \S+ 1 (\S+) 6\r\n(\d+)\r\n", heard):
            replies.append(b"PUB %s 120\r\n%s\r\n" % (found[1], _value(int(found[2]))))
            end = found.end()
        self.heard = heard[end:]
        self.write(b"".join(replies))


def _ask_over_tcp(nats, address, asked, senders, began, seconds, number):
    rng, subscribe = Random(number), b'CONNECT {"verbose":false}\r\nSUB %s 1\r\n'

    def talk(inbox):
        key = rng.choice(asked)
        if nats:
            question = b"PUB q%d %s 6\r\n%06d\r\n" % (number, inbox, key)
            return question, b"MSG %s 1 120\r\n%s\r\n" % (inbox, _value(key))
        return b"*2\r\n$3\r\nGET\r\n$6\r\n%06d\r\n" % key, b"$120\r\n%s\r\n" % _value(key)

    async def ask():
        inboxes = [b"r%d_%d" % (number, n) for n in range(UNDER_WAY // senders)]
        askers = [_Asker(partial(talk, inbox), (subscribe % inbox) * nats) for inbox in inboxes]
        for end in askers + [_Responder(None, subscribe % (b"q%d" % number))] * nats:
            await asyncio.get_running_loop().create_connection(lambda end=end: end, *address)
        await asyncio.sleep(began - time.monotonic())
        for asker in askers:
            asker.until = began + seconds
            asker.ask()
        await asyncio.sleep(seconds + _LOST_S)
        return sum(one.asked for one in askers), sum(one.right for one in askers)

    return uvloop.run(ask())


def _fill_valkey(address):
    with socket.create_connection(address) as sock:
        sock.sendall(b"".join(b"SET %06d %s\r\n" % (key, _value(key)) for key in KEYS))
        sock.makefile("rb").read(len(b"+OK\r\n") * len(KEYS))


@contextmanager
def _running(core, *command, **options):
    pinned = ["taskset", "-c", *map(str, (core, *command))]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(pinned, **quiet, **options) as server:
        try:
            time.sleep(1)
            yield server.pid
        finally:
            server.kill()


def used_during(pid, began, seconds):
    time.sleep(max(began - time.monotonic(), 0))
    before_s = processor_s(pid)
    time.sleep(seconds)
    return processor_s(pid) - before_s


def time_all(folder, core, senders, seconds):
    asked = uneven(KEYS)

    def measure(name, pid, ask):
        began = time.monotonic() + 2 + seconds  # the senders seal their packets first
        with multiprocessing.get_context("fork").Pool(senders) as pool:
            parts = pool.map_async(partial(ask, asked, senders, began, seconds), range(senders), 1)
            used_s = used_during(pid, began, seconds)
            report(name, parts.get(), seconds, used_s)

    source = Path(__file__).with_name("roof.c")
    subprocess.run(["cc", "-O2", source, "-o", folder / "roof", "-lcrypto"], check=True)
    with (
        open_socket((HOST, 0)) as sock,
        _running(core, folder / "roof", sock.fileno(), pass_fds=[sock.fileno()]) as pid,
    ):
        measure("C", pid, partial(_ask_roof, sock.getsockname()))
    for name, bind in ("Valkey", "--bind"), ("NATS", "--addr"):
        program = f"{name.lower()}-server"
        if not (found := shutil.which(program) or shutil.which(program, path="/usr/sbin")):
            print(f"{name:>8}: not timed, since {program} is not on the PATH")
            continue
        with socket.create_server((HOST, 0)) as free:
            address = free.getsockname()
        with _running(core, found, bind, HOST, "--port", address[1], cwd=folder) as pid:
            if name == "Valkey":
                _fill_valkey(address)
            measure(name, pid, partial(_ask_over_tcp, name == "NATS", address))
