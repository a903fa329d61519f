"""The world of a fleet's ordinary failures."""

from collections import Counter

from hivewise.lab.world.generate import generate


def test_a_tenth_of_the_boxes_are_always_out_and_others_flap_stall_or_return_wiped():
    world = generate("bad-day", 200, fog=100, rate=5, segments=1000)
    boxes = {device.name for device in world.devices if device.kind == "fog"}
    down, counts, actions = set(), {}, Counter()
    for at_s, action, names in world.events:
        for box in boxes.intersection(names):
            down.add(box) if action in ("kill", "pause") else down.remove(box)
            counts[at_s] = len(down)
            actions[action, box] += 1
    assert min(counts.values()) == 10 and 25 <= max(counts.values()) <= 30
    often = Counter(action for (action, _), times in actions.items() if times > 5)
    assert (often["start"], often["resume"]) == (2, 3)
    assert sum(action == "wipe" for action, _ in actions) == 3
