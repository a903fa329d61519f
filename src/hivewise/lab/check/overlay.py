"""The links at the start of play, and whether they gather those who know the same roads."""

from typing import Final

import numpy as np
import polars as pl
from scipy.sparse import csr_array

from hivewise.lab.check.lookup import Bools, Section, mean, percentile, share, top_share
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.lab.world import Ints
from hivewise.model.context import SLOTS

_SAMPLED_PAIRS: Final = 3000
_SAMPLED_PHONES: Final = 1000


class Overlay:
    def __init__(self, run: Run, offers: Offers, is_hub: Bools) -> None:
        self._run, self._offers, self._is_hub = run, offers, is_hub
        run.needs("links.csv", "links")
        links = run.read("links.csv", {"a": str, "b": str})
        self._links = np.column_stack([run.devices(links[end], "links.csv") for end in "ab"])
        running = run.timeline.running_at(np.arange(len(run.names)), 0.0)
        self._devices = np.union1d(running, self._links)

    def shape(self, journeys: Journeys) -> Section:
        degrees = np.bincount(self._links.ravel(), minlength=len(self._is_hub))[self._devices]
        values, counts = np.unique(degrees, return_counts=True)
        return {
            "nodes": len(self._devices),
            "hubs": int(self._is_hub[self._devices].sum()),
            "links": len(self._links),
            "top1_link_share": top_share(degrees),
            "median_degree": percentile(degrees, 50),
            "phone_median_degree": percentile(degrees[~self._run.is_fog[self._devices]], 50),
            "max_degree": percentile(degrees, 100),
            "degree_counts": np.column_stack([values, counts]).tolist(),
            "peer_link_query_share": self._peer_link_share(journeys),
            **self._clustering(),
        }

    def _peer_link_share(self, journeys: Journeys) -> float | None:
        if not len(self._links):
            return None
        size = len(self._is_hub)
        peers = self._links[~self._is_hub[self._links].any(axis=1)]
        queries, devices = journeys.steps["query"].to_numpy(), journeys.steps["device"].to_numpy()
        steps = np.minimum(devices[:-1], devices[1:]) * size + np.maximum(devices[:-1], devices[1:])
        used = (queries[:-1] == queries[1:]) & np.isin(steps, peers @ [size, 1])
        return share(len(np.unique(queries[1:][used])), len(journeys.queries))

    def _clustering(self) -> Section:
        """Mean Jaccard indices: of the roads that two nodes offer, and of their neighbours."""
        offers, size, random = self._offers, len(self._is_hub), np.random.default_rng(0)
        rows = (offers.confidence > 0) & (offers.at_s <= 0)
        roads = _sets(offers.device[rows], offers.context[rows] // SLOTS, size)
        neighbours = _sets(self._links.ravel(), self._links[:, ::-1].ravel(), size)
        phones = np.flatnonzero(~self._is_hub & (np.diff(roads.indptr) > 0))
        some = random.permutation(phones)[:_SAMPLED_PHONES]
        similar = _most_similar(roads, some, phones)
        by_chance = np.column_stack([some.repeat(10), random.choice(phones, 10 * len(some))])
        alike, unlike = _jaccard(neighbours, similar), _jaccard(neighbours, by_chance)
        between_peers = self._links[~self._is_hub[self._links].any(axis=1)]
        return {
            "shared_by_linked": _jaccard(roads, self._links),
            "shared_by_linked_peers": _jaccard(roads, between_peers),
            "shared_by_random": _jaccard(roads, random.choice(self._devices, self._links.shape)),
            "neighbours_shared_with_similar": alike,
            "neighbours_shared_with_random": unlike,
            "neighbours_shared_ratio": share(alike or 0, unlike or 0),
        }


def _sets(owners: Ints, members: Ints, size: int) -> csr_array:
    """A row for each owner, with a 1 for each of its members."""
    shape = size, int(members.max(initial=0)) + 1
    return csr_array((np.ones(len(owners), bool), (owners, members)), shape).astype(np.int32)


def _jaccard(sets: csr_array, pairs: Ints) -> float | None:
    one, other = pairs[pairs[:, 0] != pairs[:, 1]][:: len(pairs) // _SAMPLED_PAIRS + 1].T
    common, sizes = (sets[one] * sets[other]).sum(axis=1), np.diff(sets.indptr)
    return mean(common / (sizes[one] + sizes[other] - common).clip(min=1))


def _most_similar(sets: csr_array, some: Ints, among: Ints) -> Ints:
    """Pairs of each of some owners and the other that is most like it, if any is at all."""
    common, sizes = (sets[some] @ sets[among].T).tocoo(), np.diff(sets.indptr)
    one, other = some[common.row], among[common.col]
    index = common.data / (sizes[one] + sizes[other] - common.data)
    pairs = pl.DataFrame({"one": one, "other": other, "index": index}).filter(one != other)
    best = pairs.sort("index", "other").group_by("one").last().sort("one")
    return best.select("one", "other").to_numpy()
