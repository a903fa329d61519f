"""What an app sends arrives exactly, or is refused quickly with the cause."""

import asyncio
import datetime as dt
import gzip
import json
import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hivewise import BadRequest, Observation
from hivewise.api.encoding import encode
from hivewise.api.questions import Route
from hivewise.node.http import bodies
from hivewise.node.http.server import MAX_UPLOADS
from tests.client.town import http, trips

ONE = {"segment": 2, "time": "2027-01-04T08:10:00", "weather": "rain", "seconds": 61.5}
ROUTE = {"time": "08:10", "weather": "rain", "deadline_ms": 5000}
VALUES = st.recursive(
    st.none() | st.integers(-(2**63), 2**63) | st.text('",:[]{}\\ø90') | st.floats(-1e30, 1e30),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text('"}ø'), inner, max_size=3),
    max_leaves=6,
)
QUICKLY = settings(derandomize=True, database=None, deadline=None, max_examples=60)


async def read_objects(body, size):
    async def pieces():
        for start in range(0, len(body), size):
            yield body[start : start + size]

    return [item async for items in bodies.objects(pieces(), json.loads) for item in items]


@QUICKLY
@given(st.lists(st.fixed_dictionaries({"a": VALUES}), max_size=3), st.integers(1, 40))
async def test_an_array_reads_the_same_wherever_it_is_cut_and_never_if_cut_short(items, size):
    body = json.dumps(items, indent=size % 2 or None, ensure_ascii=False).encode()
    assert await read_objects(body, size) == items
    for broken in (body[:-size], body + b",", body[:-1] + b",]"):
        with pytest.raises(ValueError):
            await read_objects(broken, size)


@QUICKLY
@given(VALUES)
def test_only_the_integers_that_a_float_would_round_become_strings(value):
    sent = [2**53 - 1, -(2**53), f'":{2**60},', 0.1234567890123456, value]

    def exact(digits):
        return digits if abs(int(digits)) >= 2**53 else int(digits)

    assert json.loads(encode(sent)) == json.loads(json.dumps(sent), parse_int=exact)


async def test_a_body_that_is_huge_or_broken_is_refused_in_little_memory(box):
    node, client = box
    zeros = b"0," * (15 << 20) + b"0]"
    good = gzip.compress(json.dumps([ONE]).encode())
    cases = [
        ("observations", b"[" + zeros, 400, "array of objects"),
        ("observations", b'[{"a":[' + zeros + b"}]", 400, "characters long"),
        ("observations", b"[" + b"{}," * (10 << 20), 400, "observation 0: no segment"),
        ("observations", b"[" + b" " * (33 << 20), 413, "at most"),
        ("erase", b'{"segments":[' + zeros + b"}", 413, "at most"),
        ("trip", b'{"segments":[' + zeros + b"}", 413, "at most"),
    ]
    cases = [(path, gzip.compress(body, 1), *rest) for path, body, *rest in cases]
    for path, broken in [("observations", good[:-6]), ("observations", good * 2), ("trip", b"{}")]:
        cases.append((path, broken, 400, "not valid gzip"))

    def post(path, body):
        headers = {"Content-Encoding": "gzip"}
        return http(f"{node.api}/v1/{path}", "POST", node.token, headers, data=body)

    tracemalloc.start()
    try:
        for path, body, status, cause in cases:
            got, failure = await post(path, body)
            assert (got, cause in failure["error"]) == (status, True), failure
        assert tracemalloc.get_traced_memory()[1] < 12 << 20
    finally:
        tracemalloc.stop()
    assert (await client.status()).observations == 6
    assert (await post("observations", good))[1]["stored"] == 1


async def test_long_ids_travel_as_strings_and_one_that_may_be_rounded_is_refused(town):
    even, odd, alone = 2**53, 2**53 + 1, -(2**62)
    with (town.folder / "segments.csv").open("a") as map:
        map.writelines(f"{id},1,2,0,0,100,30\n" for id in (even, odd, alone))
    node, client = await town.start("box")
    await client.observe(trips(even, 40) + trips(odd, 200))

    def call(path, body=None):
        return http(f"{node.api}/v1/{path}", "POST" if body else "GET", node.token, json=body)

    assert [shared.segment for shared in await client.shared()] == [even, odd]
    assert [shared["segment"] for shared in (await call("shared"))[1]] == [str(even), str(odd)]
    assert (await client.trip([even], **ROUTE)).legs[0].segment == even
    for segments in ([str(odd)], [odd], [odd, even]):
        leg = (await call("trip", ROUTE | {"segments": segments}))[1]["legs"][0]
        assert (leg["segment"], round(leg["seconds"], -1)) == (str(odd), 200)
    assert (await call("trip", ROUTE | {"segments": [alone]}))[0] == 200
    for path, body in [
        ("trip", ROUTE | {"segments": [even]}),
        ("erase", {"segments": [even]}),
        ("observations", [ONE | {"segment": even}]),
    ]:
        status, failure = await call(path, body)
        assert (status, "as strings" in failure["error"]) == (400, True)
    assert (await call("erase", {"segments": [float(odd)]}))[0] == 400
    assert (await call("erase", {"segments": [str(odd)]}))[1]["erased"] == 6
    schemas = (await http(f"{node.api}/openapi.json"))[1]["components"]["schemas"]
    assert schemas["Route"]["properties"]["segments"]["items"]["format"] == "int64"


async def test_numpy_values_mean_what_plain_ones_do(box):
    _, client = box
    one, rain = np.int64(1), np.str_("rain")
    assert (await client.ask(one, "08:10", rain, deadline_ms=np.int32(5000))).outcome == "answer"
    trip = await client.trip(np.array([1, 2]), "08:10", rain, deadline_ms=np.int64(5000))
    assert [leg.segment for leg in trip.legs] == [1, 2]
    time = dt.datetime(2027, 1, 4, 9)
    await client.observe([Observation(one, time, rain, np.float32(61.1), "a")])
    row = {"segment": np.float64(1), "time": np.datetime64(time, "ns"), "weather": rain, "id": "a"}
    assert (await client.observe([row | {"seconds": np.float64(61.1)}])).duplicates == 1
    with pytest.raises(BadRequest, match="cannot send"):
        await client.observe([row | {"seconds": object()}])


async def test_an_id_names_one_trip_however_it_is_spelt(box):
    for id in ({"id": "a"}, {"id": " a "}, {"Id": "a"}):
        await box[1].observe([ONE | id])
    assert (await box[1].status()).observations == 7


async def test_an_impossible_time_is_refused_with_its_cause(box):
    with pytest.raises(BadRequest, match=r"observation 1: .*milliseconds"):
        await box[1].observe([ONE, ONE | {"seconds": 61_500}])


async def test_trips_on_a_road_that_the_map_lacks_are_kept_until_it_has_it(town, box):
    _, client = box
    with pytest.raises(BadRequest, match="segment 101 is not among the 100"):
        await client.observe(trips(101))
    stored = await client.observe(trips(2) + trips(101))
    assert (stored.stored, stored.unknown_segments) == (12, [101])
    assert [shared.segment for shared in await client.shared()] == [1, 2]
    with (town.folder / "segments.csv").open("a") as map:
        map.write("101,101,102,10100,0,100,30\n")
    await client.reload()
    assert [shared.segment for shared in await client.shared()] == [1, 2, 101]


@pytest.mark.parametrize("before", [0, 1, 1000])
@pytest.mark.parametrize("id", ["a", "a,b"])
@pytest.mark.sweep(quick_every=5)
async def test_an_observation_with_a_repeated_key_is_refused(box, before, id):
    node, client = box
    rows = [json.dumps(ONE | {"id": f"{id}{n}"}) for n in range(before + 1000)]

    def post():
        return http(f"{node.api}/v1/observations", "POST", node.token, data=f"[{','.join(rows)}]")

    rows.insert(before, '{"segment": 5, ' + json.dumps(ONE)[1:])
    status, said = await post()
    assert status == 400 and f"object {before}: 'segment' is given twice" in said["error"]
    assert (await client.status()).observations == 6
    del rows[before]
    assert (await post())[1]["stored"] == len(rows)


async def test_a_control_of_unknown_length_waits_for_no_upload(box, monkeypatch):
    node, _ = box
    observe, waiting, free = node.device.observe, asyncio.Semaphore(0), asyncio.Event()

    async def behind_an_erase(*args):
        waiting.release()
        await free.wait()
        return await observe(*args)

    def chunked(method, path, body):
        return http(f"{node.api}/v1/{path}", method, node.token, json=body, chunked=True)

    monkeypatch.setattr(node.device, "observe", behind_an_erase)
    uploads = asyncio.gather(*(chunked("POST", "observations", [ONE]) for _ in range(MAX_UPLOADS)))
    try:
        for _ in range(MAX_UPLOADS):
            await waiting.acquire()
        _, controls = await asyncio.wait_for(chunked("PATCH", "controls", {"suspended": True}), 10)
        assert controls["suspended"]
    finally:
        free.set()
        await uploads


def test_a_route_names_no_field_that_the_app_left_alone():
    """A node of 0.8.0 refuses one with `explain`, even if that is false."""
    sent = json.loads(encode(Route(segments=[1], **ROUTE)))
    assert sent == {"segments": [1], **ROUTE}
