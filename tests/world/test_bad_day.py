"""The world of a fleet's ordinary failures."""

from collections import Counter

from hivewise.lab.world.generate import generate


def test_a_tenth_of_the_boxes_are_always_out_and_others_flap_stall_or_return_wiped():
    world = generate("bad-day", 200, fog=100, rate=5, segments=1000)
    boxes = {device.name for device in world.devices if device.kind == "fog"}
    down, counts, actions = set(), {}, Counter()
    blocks = [names for _, action, names in world.events if action == "block"]
    assert [len(names) for names in blocks] == [101, 101] and blocks[0][0] == blocks[1][-1]
    for at_s, action, names in [event for event in world.events if event.action != "block"]:
        for box in boxes.intersection(names):
            down.add(box) if action in ("kill", "pause") else down.remove(box)
            counts[at_s] = len(down)
            actions[action, box] += 1
    assert min(counts.values()) == 10 and 25 <= max(counts.values()) <= 31
    often = Counter(action for (action, _), times in actions.items() if times > 5)
    assert (often["start"], often["resume"]) == (2, 4)
    assert sum(action == "wipe" for action, _ in actions) == 3


def test_some_phones_are_frozen_just_as_they_have_something_to_deposit():
    world = generate("bad-day", 400, fog=10, rate=5, segments=1000)
    seen, names = world.observations, [device.name for device in world.devices]
    cut, ends = 0, [event for event in world.events if event.action == "pause" and event.at_s > 1]
    for end in ends:
        before_s = end.at_s - seen.at_s[seen.device == names.index(end.devices[0])]
        cut += bool(((before_s > 0) & (before_s < 0.3)).any())
    assert 0.02 * len(ends) < cut < 0.1 * len(ends)
