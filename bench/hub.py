"""How many queries a second one hub relays on one core.  python -m bench.hub  (Linux, 8 cores)

The hub is `hivewise node`, pinned to a core. Nothing is leased, askers know nothing and experts ask
nothing, so each query goes asker, hub, expert, hub, asker. The phones are the shipped router, wire
and driver, each with its own socket and certificate, but many to a process. The load is open: a
query's wait runs from when it was due, and the rate rises until under 99% are right in time.
The first two rows are a warm-up, in which the hub gathers the other experts' opinions.

`busy` and `queued` are the shares of the time that the hub ran and waited for its core. `phones` is
the busiest phone process's share: near 100%, it is the limit and not the hub.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from random import Random

import uvloop

from hivewise import Client
from hivewise.files.maps import COLUMNS, read_map
from hivewise.links.agenda import Agenda
from hivewise.links.secure import SecureWire
from hivewise.model.aliases import alias
from hivewise.model.context import SLOT_BITS, context_of
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Snapshot
from hivewise.node.config import Config, split_address, write_config
from hivewise.node.hooks import Hooks
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.reactor import clock
from hivewise.pki.authority import Authority
from hivewise.pki.certs import Credentials
from hivewise.routing.interface import Host, Settings
from hivewise.routing.peer import Peer

ASKERS = [f"asker-{n}" for n in range(250)]
KNOWERS = [f"expert-{n}" for n in range(250)]
EXPERTS = 4
"""For each context."""
CROWDS = 7
SIDE, SLOTS = 100, 5
CONTEXTS = [context_of(segment, slot) for segment in range(SIDE * SIDE) for slot in range(SLOTS)]
CAPACITY = 1_000_000
DEADLINE_S = 0.4
HOP_LIMIT = 6
GOAL = 0.99
WARM_UP, WARM_UP_ROUNDS = (5_000, 10.0), 2
RATES = (10_000, 15_000, 20_000, 25_000, 30_000, 35_000, 40_000)


def deal_knowledge():
    """Each context's estimates by expert. Every one differs, so a mix-up cannot pass as right."""
    rng = Random(1)

    def estimate(typical_s):  # near enough to the others' not to be disputed
        seconds, confidence = typical_s * rng.uniform(0.9, 1.1), rng.randint(300, 900) / 1000
        return Estimate(seconds, seconds * 0.8, seconds * 1.2, confidence, 9, 0.04, 1.5)

    def estimates(typical_s):
        return {name: estimate(typical_s) for name in rng.sample(KNOWERS, EXPERTS)}

    return {context: estimates(rng.uniform(20, 200)) for context in CONTEXTS}


class Crowd(Hooks):
    """The phones of one process. As their hooks, it counts packets, all to or from the hub."""

    def __init__(self, folder, hub, names, knowledge):
        self.knowledge, self.rng = knowledge, Random()
        self.packets, self.waits_s, self.ended = 0, [], 0
        self.city = read_map(folder / "map.csv")
        self.keys = {name: Credentials.load(folder / name).identity.alias_key for name in KNOWERS}
        estimates = {name: {} for name in names}
        for context, known in knowledge.items():
            for name in known.keys() & estimates.keys():
                estimates[name][context] = known[name]
        self.phones = {name: self.start(folder, hub, name, estimates[name]) for name in names}
        self.askers = [self.phones[name] for name in names if name in ASKERS]

    def start(self, folder, hub, name, estimates):
        driver, agenda = Driver(open_socket(("127.0.0.1", 0)), self), Agenda(clock())
        credentials = Credentials.load(folder / name)
        wire = SecureWire(credentials, agenda, driver.send)
        key = credentials.identity.alias_key
        settings = Settings(name, "phone", CAPACITY, None, [hub], alias_key=key, newcomer=True)
        host = Host(settings, self.city, Snapshot(1, estimates), agenda, wire, Random())
        driver.attach(Peer(host), agenda, wire.receive)
        return driver

    def wrap(self, send, receive, turn):
        def counted(carry, *packet):
            self.packets += 1
            carry(*packet)

        return partial(counted, send), partial(counted, receive)

    async def offer(self, rate, seconds):
        """Poisson arrivals. Returns the number due, the right ones' waits, packets and CPU."""
        self.packets, self.waits_s, self.ended = 0, [], 0
        rng, due, asked = self.rng, clock(), 0
        end, cpu_s = due + seconds, time.process_time()
        while (due := due + rng.expovariate(rate)) < end:
            while due > clock():
                await asyncio.sleep(0.001)
            if not asked % 16:
                await asyncio.sleep(0)  # even when late, let the replies in
            driver, context = rng.choice(self.askers), rng.choice(CONTEXTS)
            with driver:
                done = partial(self.judge, context, due)
                driver.router.ask(rng.getrandbits(63), context, DEADLINE_S, HOP_LIMIT, done)
            asked += 1
        await asyncio.sleep(DEADLINE_S + 0.05)
        while self.ended < asked:
            await asyncio.sleep(0.05)
        return asked, self.waits_s, self.packets, time.process_time() - cpu_s

    def judge(self, context, due, outcome):
        """Right is the very estimate of an expert within 10% of the best, vouched for in time."""
        self.ended += 1
        answer, known, wait_s = outcome.answer, self.knowledge[context], clock() - due
        if answer is None or outcome.reason is not None or wait_s > DEADLINE_S:
            return
        name = next((name for name, estimate in known.items() if estimate == answer.estimate), None)
        if (
            name is not None
            and answer.node == alias(self.keys[name], self.city.zone_of[context >> SLOT_BITS])
            and answer.estimate.confidence > 0.9 * max(e.confidence for e in known.values())
        ):
            self.waits_s.append(wait_s)


async def run_crowd(pipe, *about):
    crowd = Crowd(*about)
    while not all(driver.router.status().settled for driver in crowd.phones.values()):
        await asyncio.sleep(0.2)
    gc.freeze()
    pipe.send("settled")
    while True:
        pipe.send(await crowd.offer(*await asyncio.to_thread(pipe.recv)))


def prepare(folder, lease_ms):
    """Writes the map, everyone's credentials and the hub's config. Returns the hub's address."""
    rows = [f"{n},{n},{n + 1},{n % SIDE * 30},{n // SIDE * 30},30,3" for n in range(SIDE * SIDE)]
    (folder / "map.csv").write_text("\n".join([",".join(COLUMNS), *rows]))
    authority = Authority.create(folder / "authority")
    for name in ("hub", *ASKERS, *KNOWERS):
        authority.provision(name, folder / name, role="fog" if name == "hub" else "phone")
    with open_socket(("127.0.0.1", 0)) as free:
        bind = f"127.0.0.1:{free.getsockname()[1]}"
    files = {"map": folder / "map.csv", "credentials": folder / "hub", "data": folder / "data"}
    settings = {"kind": "fog", "bind": bind, "capacity": CAPACITY, "lease_ms": lease_ms}
    write_config(Config(time_zone="UTC", seeds=(), **files, **settings), folder / "hub.toml")
    return split_address(bind)


def start_hub(folder, core, closing):
    log = closing.enter_context((folder / "hub.log").open("w"))
    command = [sys.executable, "-m", "hivewise", "node", "--config", folder / "hub.toml"]
    hub = closing.enter_context(
        subprocess.Popen(["taskset", "-c", str(core), *command], stderr=log)
    )
    closing.callback(hub.kill)
    while " is up" not in (said := (folder / "hub.log").read_text()):
        if hub.poll() is not None:
            sys.exit(said)
        time.sleep(0.05)
    return hub.pid


def start_crowd(closing, *about):
    ours, theirs = multiprocessing.Pipe()
    fork = multiprocessing.get_context("fork")
    process = fork.Process(target=lambda: uvloop.run(run_crowd(theirs, *about)))
    process.start()
    closing.callback(process.kill)
    theirs.close()
    return ours


def call_hub(folder, method):
    async def call():
        async with Client.from_config(folder / "hub.toml") as client:
            return await method(client)

    return asyncio.run(call())


def read_hub(folder, pid):
    """The hub's counters and gauges, with its seconds on and waiting for the processor."""
    status = call_hub(folder, Client.status)
    ran_ns, queued_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    return Counter(status.counters | status.gauges, cpu_s=ran_ns / 1e9, queued_s=queued_ns / 1e9)


def measure(crowds, hub, rate, seconds):
    """Prints one rate's row. Returns the share that was right, and the hub's cost of a query."""
    before = hub()
    for crowd in crowds:
        crowd.send((rate / len(crowds), seconds))
    asked, waits_s, packets, cpu_s = zip(*(crowd.recv() for crowd in crowds), strict=True)
    after, due = hub(), sum(asked)
    used, right_s = after - before, sorted(wait_s for part in waits_s for wait_s in part)
    p50, p99, p999 = (
        f"{right_s[rank] * 1000:.1f}" if (rank := int(share * due)) < len(right_s) else "-"
        for share in (0.5, 0.99, 0.999)
    )
    share, cost_us = len(right_s) / due, used["cpu_s"] / due * 1e6
    print(
        f"{rate:7,} {share:8.2%} {p50:>7} {p99:>7} {p999:>8} {sum(packets) / due:8.2f}"
        f" {used['asks_direct'] / due:8.2%} {used['asks_for_opinions'] / due:8.2f} {cost_us:7.1f}"
        f" {used['cpu_s'] / seconds:5.0%} {used['queued_s'] / seconds:7.0%}"
        f" {after['replies_remembered']:11,.0f} {max(cpu_s) / seconds:7.0%}",
        flush=True,
    )
    return share, cost_us


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=RATES)
    parser.add_argument("--seconds", type=float, default=5.0, help="at each rate")
    parser.add_argument("--lease-ms", type=int, default=0, help="1000 is a node's default")
    options = parser.parse_args()
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    with ExitStack() as closing:
        folder = Path(closing.enter_context(tempfile.TemporaryDirectory()))
        address, knowledge = prepare(folder, options.lease_ms), deal_knowledge()
        names = ASKERS + KNOWERS
        hub = partial(read_hub, folder, start_hub(folder, core, closing))
        crowds = [
            start_crowd(closing, folder, address, names[n::CROWDS], knowledge)
            for n in range(CROWDS)
        ]
        for crowd in crowds:
            if not crowd.poll(60):
                sys.exit("the phones did not settle in 60 s")
            crowd.recv()
        # Only now, as the lab does: a hub that is behind with a crowd's offers labels for minutes.
        call_hub(folder, Client.init)
        print("the hub has {links:.0f} links and {contexts_kept:,.0f} contexts".format_map(hub()))
        print(
            "    q/s    right  p50 ms  p99 ms p99.9 ms  packets  relayed opinions  hub us", end=""
        )
        print("  busy  queued  remembered  phones")
        for _ in range(WARM_UP_ROUNDS):
            measure(crowds, hub, *WARM_UP)
        result = f"no rate had {GOAL:.0%} right"
        for rate in options.rates:
            share, cost_us = measure(crowds, hub, rate, options.seconds)
            if share < GOAL:
                break
            result = (
                f"one hub on one core: {rate:,} relayed queries a second, {share:.2%} right within"
                f" {DEADLINE_S * 1000:.0f} ms, {cost_us:.1f} us of its processor each"
            )
        print(result)


if __name__ == "__main__":
    main()
