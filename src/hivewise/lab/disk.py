"""What a device with no real store keeps through a restart, and how it learns a live trip."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from itertools import compress
from math import inf
from operator import not_
from typing import Self

import numpy as np
from msgspec.structs import replace

from hivewise.lab.recorder import Recorder
from hivewise.lab.records import Tapes
from hivewise.lab.world import Ints, Observations, World
from hivewise.model.citymap import CityMap
from hivewise.model.coarse import Coarse
from hivewise.model.ends import Ends, driven
from hivewise.model.holdback import HoldBack, Leg
from hivewise.model.observation import Observation, Sample
from hivewise.model.publishing import Model, Publication
from hivewise.routing.interface import Router


@dataclass(slots=True)
class _Defences:
    """A phone's, under `--hold-back`."""

    city: CityMap
    live: Mapping[int, Observation]
    ends: Ends
    held: HoldBack
    at_ends: list[Observation] = field(default_factory=list)

    @classmethod
    def blank(cls, city: CityMap, live: Mapping[int, Observation], secret: bytes) -> Self:
        return cls(city, live, Ends(secret, city), HoldBack(secret))

    def take_in(self, ended: Iterable[Observation], free: Iterable[Observation]) -> list[Sample]:
        """It cannot learn a road again, so it learns no leg while that is at an end."""
        self.ends = self.ends.plus(map(driven, ended))
        legs = [*self.at_ends, *free]
        are_at_ends = self.ends.is_at_an_end(list(map(driven, legs)))
        self.at_ends = list(compress(legs, are_at_ends))
        free = compress(legs, map(not_, are_at_ends))
        return [(self.ends.shifted(o).context, o.time.toordinal(), o.seconds) for o in free]


@dataclass(slots=True)
class Disk:
    """Observations are known by their rows in the world. Only the tapes outlive a wipe."""

    model: Model
    city: CityMap
    is_box: bool
    ids: list[str] = field(default_factory=list)
    """The observations that it has acknowledged during the run."""
    tapes: Tapes = field(default_factory=Tapes.blank)
    _defences: _Defences | None = None
    _coarse: Coarse | None = None
    """Kept only where it may learn more, to save memory."""

    @classmethod
    def trained(
        cls,
        world: World,
        today: date,
        history: Observations,
        live: Ints,
        secret: bytes,
        defends: bool,
        is_box: bool = False,
    ) -> Self:
        """`live` are the world's rows that it may yet be given. A phone `defends` its rider."""
        roads, later = world.city.segments, world.observations[live]
        if not defends:
            model = Model.from_history(history.samples(), today, secret=secret, roads=roads)
            coarse = Coarse(model, world.city, is_box)
            model.keep_learning(set(later.segment.tolist()))
            return cls(model, world.city, is_box, _coarse=coarse if len(live) else None)
        by_row = dict(zip(live.tolist(), later.records(), strict=True))
        defences, past = _Defences.blank(world.city, by_row, secret), history.records()
        samples = defences.take_in(past, past)
        private = defences.ends.hidden.__contains__
        model = Model.from_history(samples, today, secret=secret, roads=roads, private=private)
        coarse = Coarse(model, world.city, is_box)
        return cls(model, world.city, is_box, _defences=defences, _coarse=coarse)

    def wiped(self, secret: bytes) -> "Disk":
        old, defences = self.model, self._defences
        model = Model(old.today, old.version + 1, secret=secret, roads=old.roads)
        defences = defences and _Defences.blank(defences.city, defences.live, secret)
        return Disk(model, self.city, self.is_box, [], self.tapes, defences)

    def erase(self, recorder: Recorder, router: Router) -> None:
        """All of its observations."""
        model, ids, self.ids = self.model, self.ids, []
        if (defences := self._defences) is not None:
            self._defences = _Defences.blank(defences.city, defences.live, model.secret)
        nothing, self._coarse = dict.fromkeys(model.cells), None
        self._publish(
            model.review(model.today, model.version + 1, replace=nothing), recorder, router
        )
        recorder.erased(ids)

    def store(
        self,
        samples: Mapping[int, Sample],
        fresh: Mapping[int, Leg],
        now: float,
        recorder: Recorder,
        router: Router,
    ) -> None:
        """One call from the app. Those of its rows that are among `fresh_legs` are held back."""
        self.ids += map(str, samples)
        recorder.acknowledged((str(row), sample[0]) for row, sample in samples.items())
        if self._defences is None:
            self._publish(
                self.model.learn(samples.values(), self.model.version + 1), recorder, router
            )
            return
        self._defences.held.add((fresh[row] for row in samples if row in fresh), now)
        self.release(now, recorder, router, [row for row in samples if row not in fresh])

    def next_release(self, now: float) -> float:
        return inf if self._defences is None else self._defences.held.next_at(now)

    def release(
        self, now: float, recorder: Recorder, router: Router, old: Sequence[int] = ()
    ) -> None:
        if (defences := self._defences) is None:
            return
        model, hidden = self.model, defences.ends.hidden
        free, ended = (
            [defences.live[row] for row in (*old, *rows)] for rows in defences.held.release(now)
        )
        samples = defences.take_in(ended, free)
        if defences.ends.hidden != hidden:
            private = defences.ends.hidden.__contains__
            self._publish(
                model.review(model.today, model.version + 1, private=private), recorder, router
            )
        self._publish(model.learn(samples, model.version + 1), recorder, router)

    def _publish(self, publication: Publication, recorder: Recorder, router: Router) -> None:
        self.model.apply(publication)
        if self._coarse is None:
            self._coarse = Coarse(self.model, self.city, self.is_box)
            publication = replace(publication, estimates=publication.estimates | self._coarse.first)
        else:
            publication = self._coarse.follow(publication, self.city)
        if publication.estimates:
            recorder.published(self.model, publication.estimates)
            router.published(publication.estimates)


def fresh_legs(world: World, rows: Ints) -> dict[int, Leg]:
    """Those of some live observations that a phone holds back."""
    rows = rows[world.is_fresh(world.observations[rows])]
    legs = world.observations[rows]
    starts_s = legs.time.astype(np.int64)
    zones = map(world.city.zone_of.__getitem__, legs.segment.tolist())
    fields = rows.tolist(), zones, starts_s.tolist(), (starts_s + legs.seconds).tolist()
    return {leg.key: leg for leg in map(Leg, *fields)}


def commit(rows: dict[bytes, bytes], changes: Mapping[bytes, bytes | None]) -> None:
    """Applies one write to the rows of a router's shelf."""
    for key, value in changes.items():
        if value is None:
            rows.pop(key, None)
        else:
            rows[key] = value
