"""A city that an older release started moves to this one, a node at a time."""

from collections import Counter
from collections.abc import Iterator
from random import Random

from bench.audit import faults
from bench.audit.city import Device
from bench.audit.record import Context, Record


async def upgrade(device: Device, context: Context) -> None:
    old = (await device.client.status()).version
    await faults.leave(device, context)
    new = (await device.client.status()).version
    device.record.expect("upgrade: a node's version changes", old != new, (device.name, new))


async def learn_and_upgrade(device: Device, context: Context) -> None:
    await device.learn(context, 30, 50)
    await upgrade(device, context)


def cast(fog: list[Device], phones: list[Device], random: Random) -> Iterator[tuple]:
    """As `faults.cast`. The fog boxes are spread evenly, so that each has time to catch up."""
    for group in fog, phones:
        for n, device in enumerate(random.sample(group, len(group))):
            yield (n + 0.5) / len(group), upgrade if n % 3 else learn_and_upgrade, device


def crossings(record: Record) -> Counter[str]:
    """Expects vouched answers each way between the releases, and returns how many there were."""

    def release(device: str, at_s: float) -> str:
        return "old" if at_s < record.spells[device][0].to_s else "new"

    counts = Counter(old_answers_new=0, new_answers_old=0)
    for question in record.questions:
        for replied_s, reply in question.replies[:1]:
            if reply.outcome == "answer" and not reply.degraded:
                answerer = release(reply.node, question.due_s - reply.age_ms / 1000)
                asker = release(question.device, replied_s)
                unchanged = answerer == release(reply.node, replied_s)
                if unchanged and answerer != asker:
                    counts[f"{answerer}_answers_{asker}"] += 1
    record.expect("upgrade: old and new nodes answer each other", all(counts.values()), counts)
    return counts
