"""A share of the fog boxes dies at one moment, and nothing else goes wrong."""

from hivewise.lab.world.generate.draft import Draft


def lose(share: float, draft: Draft) -> None:
    """They are drawn at random, so keepers in different sectors are no help."""
    boxes = draft.city.boxes
    if not len(boxes):
        raise ValueError("this scenario needs at least one fog box")
    dead = draft.rng.choice(boxes, max(round(share * len(boxes)), 1), replace=False)
    draft.happen(draft.seconds / 3, "kill", dead)
