"""The vectorised checker agrees with the definitions, applied one second at a time."""

from collections import Counter
from functools import cache
from itertools import product
from random import Random

import numpy as np
import pytest

from hivewise.lab.check import check_run, labels, reach
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.lab.check.scoring import Scores
from tests.check.runs import Script, faults

# Things happen on whole seconds. A question is due 0.3 s or 0.8 s after one, so its 400 ms touch
# one second or two, and no comparison hangs on rounding. The oracle counts in tenths.
SECONDS = 330
FOG, PHONES = ["fog", "fog2", "fog3"], ["a", "b", "c", "d"]
DEVICES = FOG + PHONES
KNOWERS = {0: ["a", "b", "c", "fog3"], 1: ["b", "c", "d"]}


class Past:
    """A random history, kept second by second. Before the start, all was as in second 0."""

    def __init__(self, run, random):
        self.running, self.offers, self.cuts, self.blocked, self.noisy = [], [], [], [], []
        up, paused, offers, cuts = dict.fromkeys(DEVICES, "up"), set(), {}, []
        blocks, blocked, self.answers = [], Counter(), {road: [] for road in KNOWERS}

        def publish(name, road, at_s):
            offers[name, road] = random.choice([0, 0.3, 0.5, 0.72, 0.75, 0.8, 0.9])
            self.answers[road].append(run.publish(name, offers[name, road], at_s, road))

        def some(most):
            return random.sample(DEVICES, random.randint(1, most))

        for road, names in KNOWERS.items():
            for name in names:
                publish(name, road, -20)
        for second in range(SECONDS):
            name, road, draw = random.choice(DEVICES), random.choice([0, 1]), random.random()
            action = None
            if second == 0:
                pass
            elif up[name] == "starting":
                action, up[name] = "ready", "up"
            elif draw < 0.15:
                if up[name] == "up" and name in KNOWERS[road]:
                    publish(name, road, second)
            elif draw < 0.17:
                action, up[name] = random.choice(["kill", "leave"]), "down"
            elif draw < 0.18:
                action, up[name] = "wipe", "starting"
                offers = {key: value for key, value in offers.items() if key[0] != name}
            elif draw < 0.20 and up[name] == "up":
                action = "pause"
                paused.add(name)
            elif draw < 0.22:
                cuts.append(name := " ".join(some(3)))
                action = "partition"
            elif draw < 0.24 and cuts:
                action, name = "heal", cuts.pop(random.randrange(len(cuts)))
            elif draw < 0.28:
                pair = some(3), some(5)
                if draw < 0.258 or not blocks:
                    action = "block"
                    blocks.append(pair)
                    blocked += Counter(product(*pair))
                else:
                    action = "unblock"
                    pair = pair if draw < 0.262 else blocks.pop(random.randrange(len(blocks)))
                    blocked -= Counter(product(*pair))
                name = " > ".join(map(" ".join, pair))
            elif draw > 0.6 and up[name] == "down":
                action, up[name] = "start", "starting"
            elif draw > 0.6 and name in paused:
                action = "resume"
            if action in ("kill", "leave", "wipe", "resume"):
                paused.discard(name)
            if action:
                run.event(second, action, name)
                self.noisy.append(second)
            self.running.append({name for name in DEVICES if up[name] == "up"} - paused)
            self.offers.append(dict(offers))
            self.cuts.append([cut.split() for cut in cuts])
            self.blocked.append(set(blocked))
        self.reached = cache(self._reached)

    def _reached(self, start, second):
        cuts, blocked = self.cuts[second], self.blocked[second]
        side = [n for n in DEVICES if all((n in cut) == (start in cut) for cut in cuts)]
        if not blocked:
            return side
        reached = [start]
        for one in reached:
            if one == start or (one in FOG and one in self.running[second]):
                for other in side:
                    is_open = not {(one, other), (other, one)} & blocked
                    if is_open and (one in FOG or other in FOG) and other not in reached:
                        reached.append(other)
        return reached

    def lowest(self, name, road, seconds):
        return min(self.offers[max(second, 0)].get((name, road), 0) for second in seconds)

    def runs(self, name, seconds):
        return all(name in self.running[second] for second in seconds)

    def best(self, asker, road, seconds):
        near = [n for n in DEVICES if all(n in self.reached(asker, s) for s in seconds)]
        return max([0] + [self.lowest(n, road, seconds) for n in near if self.runs(n, seconds)])

    def counts_at(self, name, road, due, witness, watching, grace):
        """The offer's value since the start of the latest stretch that makes it count, or 0."""
        unbroken = 0
        for tenth in range(due - bool(grace), due - 1200 - grace - 1, -1):
            second = max(tenth // 10, 0)
            seen = name in self.running[second] and name in self.reached(witness, second)
            unbroken = unbroken + 1 if seen and watching(tenth, second) else 0
            if unbroken >= max(grace, 1):
                return self.lowest(name, road, range(tenth // 10, (due + 4) // 10 + 1))
        return 0


def play(run, seed):
    """Asks random questions, and returns what the definitions make of their replies."""
    random = Random(seed)
    past, expected, bests = Past(run, random), Counter(), []
    active, fetched = {name: set() for name in DEVICES}, set()
    for due in (10 * second + tenths for second in range(SECONDS - 1) for tenths in (3, 8)):
        seconds = range(due // 10, (due + 4) // 10 + 1)
        asker = "a" if random.random() < 0.5 else PHONES[due // 200 % 4]
        road, age_ms = random.choice([0, 1]), random.choice([0, 500])
        answer = random.choice([*past.answers[road][:3], *past.answers[road], None])
        reason = random.choice([None, "expert_lost"]) if answer else "busy"
        wait_s = random.choice([0.1, 0.1, 0.4, 0.401])
        relays, voucher = random.sample(FOG[:2], random.randint(0, 2)), random.choice(FOG[:2])
        experts = [answer.node] if answer and answer.node != asker and not age_ms else []
        said = {"path": " ".join([asker, *relays, *experts]), "vouched_by": voucher}
        run.ask(
            due / 10, answer, reason, asker=asker, road=road, waits=[wait_s], age_ms=age_ms, **said
        )
        active[asker].update(range(due, due + 300))
        fetched.update((road, relay, answer) for relay in relays)

        bests.append(best := past.best(asker, road, seconds))
        answerable = best > 0 and past.runs(asker, seconds)
        expected["answerable"] += answerable
        if not answer:
            continue
        thousandths = round(answer.estimate.confidence * 1000)
        good = answerable and wait_s <= 0.4 and thousandths >= round(900 * best)
        expected["good"] += good
        expected["needless"] += good and bool(reason)
        expected["stable"] += not any(seconds[0] - 15 < s <= seconds[-1] for s in past.noisy)
        repeated = age_ms and {(road, voucher, answer), (road, voucher, None)} & fetched
        witnesses = {voucher, *relays} | (set() if voucher in relays or repeated else {asker})
        for count, grace, idle in (("missing", 100, 0), ("no grace", 0, 0), ("idle", 100, 1)):

            def watching(tenth, second, idle=idle, asker=asker):
                return asker in past.running[second] and (idle or tenth in active[asker])

            expected[count] += not reason and any(
                thousandths < round(900 * past.counts_at(name, road, due, *witness, grace))
                for name in KNOWERS[road]
                if past.runs(name, seconds) and thousandths < 900 * past.lowest(name, road, seconds)
                for witness in [*((w, lambda *_: True) for w in witnesses), (asker, watching)]
            )
    return +expected, bests


def found(folder, world):
    report = check_run(folder, world)
    assert sum(report["misses"].values()) == report["answerable"] - report["good"]
    counts = {
        "answerable": report["answerable"],
        "good": report["good"],
        "needless": report["labels"]["needless"],
        "missing": faults(report).get("missing_label", 0),
        "no grace": report["labels"]["missing_without_grace"],
        "idle": report["labels"]["missing_with_idle_askers"],
        "stable": report["stable"]["answers"],
    }
    return +Counter(counts)


@pytest.mark.sweep(quick_every=4)
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.long
def test_the_checker_agrees_with_a_literal_oracle(run, seed):
    expected, bests = play(run, seed)
    world = run.finish()
    read = Run(run.folder, world)
    assert Scores(read, Offers(read)).best.confidence.tolist() == bests
    assert found(run.folder, world) == expected


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    runs = [Script(tmp_path_factory.mktemp("run")) for _ in range(6)]
    return [(play(run, seed)[0], run.folder, run.finish()) for seed, run in enumerate(runs)]


@pytest.mark.long
@pytest.mark.parametrize(
    ("owner", "name", "wrong"),
    [
        (labels, "REMEMBERED_S", 110),
        (labels, "ACTIVE_S", 20),
        (labels, "_ROUNDING_S", 1),
        (labels._Witnesses, "_repeats", lambda _, answers: answers),
        (labels._Witnesses, "_repeats", lambda _, answers: answers[:0]),
        (labels._Witnesses, "_relays", lambda _, answers, visits: visits[:0]),
        (Offers, "ever_offered", lambda _, devices, contexts: devices < 0),
        (reach.State, "joins", reach.State._paired),
        (reach, "connected_components", lambda pairs, directed: (1, np.zeros(len(pairs)))),
    ],
)
def test_the_oracle_notices_a_bug_in_the_checker(played, monkeypatch, owner, name, wrong):
    monkeypatch.setattr(owner, name, wrong)
    assert any(found(folder, world) != expected for expected, folder, world in played)
