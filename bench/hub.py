"""How many questions a second one hub serves on one core.  python -m bench.hub  (Linux, 8 cores)

The hub is `hivewise node`, pinned to a core. Askers know nothing, and the experts have deposited.
With `--deposit-s 0` each query goes asker, hub, expert, hub, asker. The phones are the shipped
router, wire and driver, each with its own socket and certificate, but many to a process. The load
is open: a wait runs from when its question was due, and the rate rises until under 99% are right in
time. The first two rows are a warm-up, in which the hub weighs each context's answers.

`busy` and `queued` are the shares of the time that the hub ran and waited for its core. `phones` is
the busiest phone process's share: near 100%, it is the limit and not the hub.

`--surge RATE...` sends questions that were sealed beforehand, and heeds no pacing, as millions of
phones that each ask once would. It prints the right answers in each second.

`--flat-out` sends a sealed question for each reply: *cold*, with only the replies that the warm-up
has cached, and *warm*, once every context has been asked. It then does the same to the C roofline,
Valkey and NATS on that core.

`--legs RATE...` asks so many legs a second, in routes of 80. A row then counts legs, not routes.

`--beside CHECKOUT...` then runs earlier releases, each built in its own .venv, at the same rates.
Questions are uneven: the nth most popular context has 1/n of the first's share.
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
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

import uvloop

from bench import yardsticks
from hivewise import Client
from hivewise.files.maps import COLUMNS, read_map
from hivewise.links.agenda import Agenda
from hivewise.links.authority import Authority
from hivewise.links.secure import SecureWire
from hivewise.model.aliases import alias
from hivewise.model.context import SLOT_BITS, context_of, split
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Snapshot
from hivewise.node.config import Config, split_address, write_config
from hivewise.node.hooks import Hooks
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.reactor import clock
from hivewise.pki.certs import Credentials
from hivewise.routing.interface import LONGEST_LEASE_S, Host, Settings
from hivewise.routing.messages import LEVEL, Question, Reply
from hivewise.routing.peer import Peer
from hivewise.routing.records import register_of

ASKERS = [f"asker-{n}" for n in range(250)]
KNOWERS = [f"expert-{n}" for n in range(250)]
EXPERTS = 4
"""For each context."""
SIDE, SLOTS = 100, 5
CONTEXTS = [context_of(segment, slot) for segment in range(SIDE * SIDE) for slot in range(SLOTS)]
ASKED = yardsticks.uneven(CONTEXTS)
CAPACITY = 1_000_000
DEADLINE_S = 0.4
HOP_LIMIT = 6
ROUTE_LEGS = 80
GOAL = 0.99
WARM_UP, WARM_UP_ROUNDS = (5_000, 10.0), 2
RATES = (10_000, 15_000, 20_000, 25_000, 30_000, 35_000, 40_000)
MOST_A_SECOND = 200_000
_EARLIER_RELEASE = """
import sys
from bench import hub
knowledge = hub.deal_knowledge()
hub.deal_knowledge = lambda: knowledge
hub.CONTEXTS = [hub.CONTEXTS[int(place)] for place in sys.stdin.read().split()]
hub.main()
"""
"""Its own benchmark speaks its wire. This gives that the same uneven questions."""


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

    def __init__(self, folder, hub, names, knowledge, deposit_s):
        self.knowledge, self.deposit_s, self.rng = knowledge, deposit_s, Random()
        self.sealed, self.came_at, self.hub, self.wires = None, None, hub, {}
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
        settings = replace(settings, deposit_s=self.deposit_s)
        host = Host(settings, self.city, Snapshot(1, estimates), agenda, wire, Random())
        driver.attach(Peer(host), agenda, wire.receive)
        self.wires[driver] = wire
        return driver

    def wrap(self, send, receive, turn):
        def sent(*packet):
            self.packets += 1
            return send(*packet) if self.sealed is None else self.sealed.append((send, *packet))

        def received(data, address, arrived):
            self.packets += 1
            if self.came_at is not None:  # it lay in the socket while the surge was sent
                self.came_at, arrived = arrived - time.time() + clock(), time.time()
            receive(data, address, arrived)

        return sent, received

    async def seal(self, rate, seconds):
        self.sealed, self.plan, register = [], {}, register_of(self.city)
        for number in range(int(rate * seconds)):
            query, context = self.rng.getrandbits(63), self.rng.choice(ASKED)
            self.plan[query] = number / rate, context
            question = Question(query, 400, LEVEL, register, *split(context), HOP_LIMIT, 0)
            self.rng.choice(self.askers).router.parts.links.all["hub"].cast(question)
        # The phones stay silent, since one later packet would make all these look like replays.
        self.ready, self.sealed = self.sealed, []

    async def surge(self, began):
        """Returns the right answers, by the second in which each was due."""
        right = Counter()

        def on_reply(_, reply):
            due_s, context = self.plan[reply.id]
            in_time = self.came_at <= began + due_s + DEADLINE_S and not reply.reason
            right[int(due_s)] += in_time and self.is_right(context, reply.answer)

        for (due_s, _), (send, *packet) in zip(self.plan.values(), self.ready, strict=True):
            if (early_s := began + due_s - clock()) > 0.0002:
                time.sleep(early_s)
            send(*packet)
        self.sealed, self.came_at, late_s = None, clock(), clock() - began - due_s
        for driver in self.askers:
            driver.router.parts.links.endpoint.handlers[Reply] = on_reply
        counted = -1
        while counted < (counted := right.total()):
            await asyncio.sleep(DEADLINE_S)
        self.came_at = None
        return right, late_s

    async def flat_out(self, window, began, seconds):
        """Returns the questions, counted by verdict."""
        packets, replies, wires = [data for _, data, _ in self.ready], [], {}
        for driver in self.askers:
            links = driver.router.parts.links
            links.endpoint.handlers[Reply] = lambda _, reply: replies.append(reply)
            wires[links.all["hub"].session.id] = self.wires[driver]

        def take(data):  # a hub packs a turn's replies to one phone together
            before = len(replies)
            wires[int.from_bytes(data[:4])].receive(data, self.hub)
            return len(replies) - before

        sent = yardsticks.exchange(packets, window, self.hub, began, seconds, take)
        self.sealed = None
        for driver in self.askers:
            parts = driver.router.parts
            parts.links.endpoint.handlers[Reply] = parts.calls.on_reply
        verdicts = {r.id: self.verdict(self.plan[r.id][1], r) for r in replies}
        return Counter(verdicts.values(), lost=sent - len(verdicts))

    def verdict(self, context, reply):
        return reply.reason or ("right" if self.is_right(context, reply.answer) else "wrong")

    async def offer(self, rate, seconds, legs):
        """Poisson arrivals. Returns the number due, the right ones' waits, packets and CPU."""
        self.packets, self.waits_s, self.ended = 0, [], 0
        rng, due, asked = self.rng, clock(), 0
        end, cpu_s = due + seconds, time.process_time()
        while (due := due + rng.expovariate(rate / legs)) < end:
            while due > clock():
                await asyncio.sleep(0.001)
            if not asked % 16:
                await asyncio.sleep(0)  # even when late, let the replies in
            with (driver := rng.choice(self.askers)):
                self.ask(driver.router, rng.choices(ASKED, k=legs), due)
            asked += legs
        await asyncio.sleep(DEADLINE_S + 0.05)
        while self.ended < asked:
            await asyncio.sleep(0.05)
        return asked, self.waits_s, self.packets, time.process_time() - cpu_s

    async def ask_all(self, contexts):
        """Slowly enough for the hub to judge each."""
        for at in range(0, len(contexts), 20):
            with (driver := self.rng.choice(self.askers)):
                self.ask(driver.router, contexts[at : at + 20], clock())
            await asyncio.sleep(0.025)
        await asyncio.sleep(DEADLINE_S)

    def ask(self, router, contexts, due):
        def ended(place, outcome):
            self.judge(contexts[place], due, outcome)

        query = self.rng.getrandbits(62)
        if len(contexts) == 1:
            router.ask(query, contexts[0], DEADLINE_S, HOP_LIMIT, partial(ended, 0))
        else:
            router.ask_many(query, [(c, None, 0) for c in contexts], DEADLINE_S, HOP_LIMIT, ended)

    def judge(self, context, due, outcome):
        self.ended += 1
        wait_s = clock() - due
        if wait_s <= DEADLINE_S and not outcome.reason and self.is_right(context, outcome.answer):
            self.waits_s.append(wait_s)

    def is_right(self, context, answer):
        """Whether it is the very estimate of an expert within 10% of the best."""
        known = self.knowledge[context] if answer is not None else {}
        name = next((name for name, estimate in known.items() if estimate == answer.estimate), None)
        return (
            name is not None
            and answer.node == alias(self.keys[name], self.city.zone_of[context >> SLOT_BITS])
            and answer.estimate.confidence > 0.9 * max(e.confidence for e in known.values())
        )


async def run_crowd(pipe, *about):
    crowd = Crowd(*about)
    while not all(driver.router.status().settled for driver in crowd.phones.values()):
        await asyncio.sleep(0.2)
    gc.freeze()
    pipe.send("settled")
    while True:
        method, *arguments = await asyncio.to_thread(pipe.recv)
        pipe.send(await method(crowd, *arguments))


def call_crowds(crowds, *call):
    for crowd in crowds:
        crowd.send(call)
    return [crowd.recv() for crowd in crowds]


def prepare(folder, **leases):
    """Writes the map, everyone's credentials and the hub's config. Returns the hub's address."""
    rows = [f"{n},{n},{n + 1},{n % SIDE * 30},{n // SIDE * 30},30,3" for n in range(SIDE * SIDE)]
    (folder / "map.csv").write_text("\n".join([",".join(COLUMNS), *rows]))
    authority = Authority.create(folder / "authority")
    for name in ("hub", *ASKERS, *KNOWERS):
        authority.provision(name, folder / name, role="fog" if name == "hub" else "phone")
    with open_socket(("127.0.0.1", 0)) as free:
        bind = f"127.0.0.1:{free.getsockname()[1]}"
    files = {"map": folder / "map.csv", "credentials": folder / "hub", "data": folder / "data"}
    settings = {"kind": "fog", "bind": bind, "capacity": CAPACITY, **leases}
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


def measure(crowds, hub, rate, seconds, legs=1):
    """Prints one rate's row. Returns the share that was right, and the hub's cost of a query."""
    before = hub()
    parts = call_crowds(crowds, Crowd.offer, rate / len(crowds), seconds, legs)
    asked, waits_s, packets, cpu_s = zip(*parts, strict=True)
    after, due = hub(), sum(asked)
    used, right_s = after - before, sorted(wait_s for part in waits_s for wait_s in part)
    p50, p99, p999 = (
        f"{right_s[rank] * 1000:.1f}" if (rank := int(share * due)) < len(right_s) else "-"
        for share in (0.5, 0.99, 0.999)
    )
    share, cost_us = len(right_s) / due, used["cpu_s"] / due * 1e6
    print(
        f"{rate:7,} {share:8.2%} {p50:>7} {p99:>7} {p999:>8} {sum(packets) / due:8.2f}"
        f" {cost_us:7.1f} {used['cpu_s'] / seconds:5.0%} {used['queued_s'] / seconds:7.0%}"
        f" {max(cpu_s) / seconds:7.0%}",
        flush=True,
    )
    return share, cost_us


def surge(crowds, hub, rate, seconds):
    call_crowds(crowds, Crowd.seal, rate / len(crowds), seconds)
    before = hub()
    parts, late_s = zip(*call_crowds(crowds, Crowd.surge, clock() + 0.1), strict=True)
    used, right = hub() - before, sum(parts, Counter())
    print(
        f"{rate:7,} asked: {' '.join(f'{right[s]:,}' for s in range(int(seconds)))} right;"
        f" the hub ran {used['cpu_s'] / seconds:.0%}; the senders ended {max(late_s):.2f} s late",
        flush=True,
    )


def flat_out(name, crowds, hub, pid, seconds):
    call_crowds(crowds, Crowd.seal, MOST_A_SECOND / len(crowds), seconds)
    before, began = hub(), time.monotonic() + 0.5
    for crowd in crowds:
        crowd.send((Crowd.flat_out, yardsticks.UNDER_WAY // len(crowds), began, seconds))
    used_s = yardsticks.used_during(pid, began, seconds)
    verdicts = sum((crowd.recv() for crowd in crowds), Counter())
    yardsticks.report(name, [(verdicts.total(), verdicts.pop("right", 0))], seconds, used_s)
    used = hub() - before
    print(
        f"          not right: {dict(verdicts)}; the kernel shed {used['questions_shed']:,};"
        f" {used['ready_replies'] / max(used['served'], 1):.0%} of replies were cached"
    )


def run_earlier(checkout, options):
    print(f"{checkout}:", flush=True)
    flags = [
        "--seconds",
        options.seconds,
        "--lease-ms",
        options.lease_ms,
        "--rates",
        *(options.rates or RATES),
    ]
    command = [checkout.resolve() / ".venv/bin/python", "-c", _EARLIER_RELEASE, *map(str, flags)]
    places = " ".join(map(str, yardsticks.uneven(range(len(CONTEXTS)))))
    subprocess.run(command, cwd=checkout, input=places, text=True, check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[])
    parser.add_argument("--legs", type=int, nargs="+", default=[], metavar="RATE")
    parser.add_argument("--seconds", type=float, default=5.0, help="at each rate")
    parser.add_argument("--lease-ms", type=int, default=0, help="1000 is a node's default")
    parser.add_argument("--deposit-s", type=int, default=int(LONGEST_LEASE_S))
    parser.add_argument("--crowds", type=int, default=7, help="processes for the phones")
    parser.add_argument("--surge", type=int, nargs="+", default=[], metavar="RATE")
    parser.add_argument("--flat-out", action="store_true")
    parser.add_argument("--beside", type=Path, nargs="+", default=[], metavar="CHECKOUT")
    options = parser.parse_args()
    if not (options.rates or options.legs or options.surge or options.flat_out):
        options.rates = RATES
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    run_hub(options, core)
    if options.flat_out:
        with tempfile.TemporaryDirectory() as folder:
            yardsticks.time_all(Path(folder), core, options.crowds, options.seconds)
    os.sched_setaffinity(0, [*others, core])
    for checkout in options.beside:
        run_earlier(checkout, options)


def run_hub(options, core):
    with ExitStack() as closing:
        folder = Path(closing.enter_context(tempfile.TemporaryDirectory()))
        address = prepare(folder, lease_ms=options.lease_ms, deposit_s=options.deposit_s)
        names, knowledge, count = ASKERS + KNOWERS, deal_knowledge(), options.crowds
        pid = start_hub(folder, core, closing)
        hub = partial(read_hub, folder, pid)
        crowds = [
            start_crowd(closing, folder, address, names[n::count], knowledge, options.deposit_s)
            for n in range(count)
        ]
        for crowd in crowds:
            if not crowd.poll(60):
                sys.exit("the phones did not settle in 60 s")
            crowd.recv()
        # Only now, as the lab does: a hub that is behind with a crowd's offers labels for minutes.
        time.sleep(10)
        call_hub(folder, Client.init)
        print("the hub has {links:.0f} links and {contexts_kept:,.0f} contexts".format_map(hub()))
        print("    q/s    right  p50 ms  p99 ms p99.9 ms  packets  hub us  busy  queued  phones")
        for _ in range(WARM_UP_ROUNDS):
            measure(crowds, hub, *WARM_UP)
        if options.rates:
            climb(crowds, hub, options.rates, options.seconds, 1)
        if options.legs:
            climb(crowds, hub, options.legs, options.seconds, ROUTE_LEGS)
        for rate in options.surge:
            surge(crowds, hub, rate, options.seconds)
        if options.flat_out:
            flat_out("Cold", crowds, hub, pid, options.seconds)
            for number, crowd in enumerate(crowds):
                crowd.send((Crowd.ask_all, CONTEXTS[number::count]))
            for crowd in crowds:
                crowd.recv()
            flat_out("Warm", crowds, hub, pid, options.seconds)


def climb(crowds, hub, rates, seconds, legs):
    result, unit = f"no rate had {GOAL:.0%} right", "questions" if legs == 1 else "legs"
    for rate in rates:
        share, cost_us = measure(crowds, hub, rate, seconds, legs)
        if share < GOAL:
            break
        result = (
            f"one hub on one core: {rate:,} {unit} a second, {share:.2%} right within"
            f" {DEADLINE_S * 1000:.0f} ms, {cost_us:.1f} us of its processor each"
        )
    print(result, flush=True)


if __name__ == "__main__":
    main()
