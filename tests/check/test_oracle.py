"""The vectorised checker agrees with the definitions, applied one instant at a time."""

from functools import cache
from random import Random

import pytest

from hivewise.lab.check import check_run
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.lab.check.scoring import Scores
from tests.check.runs import NAMES, faults

# Things happen on whole seconds. A question is due 0.3 s or 0.8 s after one, so its 400 ms touch
# one second or two, and no comparison hangs on rounding.
SECONDS = 330
DEVICES = NAMES[:5]
ROADS = range(2)


class Oracle:
    def __init__(self, run, random):
        self.running, self.offers, self.cuts, self.noisy = [], [], [], []
        up, paused, offers, cuts = dict.fromkeys(DEVICES, "up"), set(), {}, []
        self.answers = {road: [] for road in ROADS}

        def publish(name, road, at_s):
            offers[name, road] = random.choice([0, 0.3, 0.5, 0.72, 0.75, 0.8, 0.9])
            self.answers[road].append(run.publish(name, offers[name, road], at_s, road))

        for name in DEVICES:
            for road in ROADS:
                publish(name, road, -20)
        for second in range(SECONDS):
            name, draw, action = random.choice(DEVICES), random.random(), None
            if second == 0:
                pass
            elif up[name] == "starting":
                action, up[name] = "ready", "up"
            elif draw < 0.15 and up[name] == "up":
                publish(name, random.choice(ROADS), second)
            elif draw < 0.17:
                action, up[name] = random.choice(["kill", "leave"]), "down"
            elif draw < 0.18:
                action, up[name] = "wipe", "starting"
                offers = {key: value for key, value in offers.items() if key[0] != name}
            elif draw < 0.20 and up[name] == "up":
                action = "pause"
                paused.add(name)
            elif draw < 0.22:
                cuts.append(name := " ".join(random.sample(DEVICES, random.randint(1, 3))))
                action = "partition"
            elif draw < 0.235 and cuts:
                action, name = "heal", cuts.pop(random.randrange(len(cuts)))
            elif draw > 0.7 and up[name] == "down":
                action, up[name] = "start", "starting"
            elif draw > 0.7 and name in paused:
                action = "resume"
            if action in ("kill", "leave", "wipe", "resume"):
                paused.discard(name)
            if action:
                run.event(second, action, name)
                self.noisy.append(second)
            self.running.append({name for name in DEVICES if up[name] == "up"} - paused)
            self.offers.append(dict(offers))
            self.cuts.append([cut.split() for cut in cuts])
        self.apart = cache(self._apart)

    def offer(self, name, road, seconds):
        """The lowest offer over some seconds. Before the start, all was as in second 0."""
        seconds = [max(second, 0) for second in seconds]
        if any(name not in self.running[second] for second in seconds):
            return 0
        return min(self.offers[second].get((name, road), 0) for second in seconds)

    def _apart(self, one, other, second):
        return any((one in cut) != (other in cut) for cut in self.cuts[max(second, 0)])

    def best(self, asker, road, seconds):
        near = [n for n in DEVICES if not any(self.apart(asker, n, s) for s in seconds)]
        return max(self.offer(name, road, seconds) for name in near)

    def heard_of(self, asker, name, road, seconds, grace):
        """Looks back for 10 s of contact, across any separation of up to 2 minutes."""
        apart_s = together_s = 0
        for second in range(seconds[-1], -20, -1):
            if self.apart(asker, name, second):
                apart_s, together_s = apart_s + 1, 0
                if apart_s > 120:
                    return 0
                continue
            apart_s = 0
            together_s += second < seconds[0]
            if together_s >= grace:
                since = min(second, seconds[0]) if grace else seconds[0]
                return self.offer(name, road, range(since, seconds[-1] + 1))
        return self.offer(name, road, seconds) if not grace else 0


@pytest.mark.parametrize("seed", range(12))
def test_the_checker_agrees_with_a_naive_oracle(run, seed):
    random = Random(seed)
    oracle = Oracle(run, random)
    bests, expected = [], dict.fromkeys(["answerable", "good", "needless", 10, 0, "stable"], 0)
    for second in range(SECONDS - 1):
        for fraction, seconds in ((0.3, [second]), (0.8, [second, second + 1])):
            asker, road = random.choice(DEVICES), random.choice(ROADS)
            answer = random.choice([*oracle.answers[road], None])
            reason = random.choice([None, None, "expert_lost"]) if answer else "busy"
            wait_s = random.choice([0.1, 0.1, 0.4, 0.401])
            run.ask(second + fraction, answer, reason, asker=asker, road=road, waits=[wait_s])

            bests.append(best := oracle.best(asker, road, seconds))
            answerable = best > 0 and all(asker in oracle.running[s] for s in seconds)
            expected["answerable"] += answerable
            if not answer:
                continue
            thousandths = round(answer.estimate.confidence * 1000)
            good = answerable and wait_s <= 0.4 and thousandths >= round(900 * best)
            expected["good"] += good
            expected["needless"] += good and bool(reason)
            expected["stable"] += not any(second - 15 < s <= seconds[-1] for s in oracle.noisy)
            for grace in (10, 0) if not reason else ():
                known = max(oracle.heard_of(asker, n, road, seconds, grace) for n in DEVICES)
                expected[grace] += thousandths < round(900 * known)

    world = run.finish()
    read = Run(run.folder, world)
    assert Scores(read, Offers(read)).best.confidence.tolist() == bests
    report = check_run(run.folder, world)
    assert expected == {
        "answerable": report["answerable"],
        "good": report["good"],
        "needless": report["labels"]["needless"],
        10: faults(report).get("missing_label", 0),
        0: report["labels"]["missing_without_grace"],
        "stable": report["stable"]["answers"],
    }
    assert sum(report["misses"].values()) == report["answerable"] - report["good"]
