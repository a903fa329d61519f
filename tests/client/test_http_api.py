"""The HTTP API says what it does, and lets in only whom it should."""

import asyncio
import datetime as dt
import ipaddress
import shutil
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

import aiohttp
import jsonschema
import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from prometheus_client.parser import text_string_to_metric_families

from hivewise import BadRequest, Client, NotAllowed, Unavailable
from hivewise.maps.mapfile import write_map
from hivewise.node.config import PublicApi
from hivewise.node.folder import Folder
from hivewise.node.http import connections
from hivewise.node.store.sqlite.database import StoreUnwritable
from tests.client.town import ASK, Town, answered, eventually, http, trips
from tests.rides.grid import ZIGZAG, drive, grid

ONE = {"segment": 2, "time": "2027-01-04T08:10:00", "weather": "rain", "seconds": 61.5, "id": "a"}
BODIES = {
    "unnamed_rows": {"since": "2027-01-04T08:00:00"},
    "fed_ids": ["a-2"],
    "ask_many": {"questions": [{"segment": 1, "time": "08:10", "weather": "rain"}]},
    "notify": {"event": "woke"},
    "give_notice": {"segments": [3], "until": "18:00", "factor": 2},
    "sync": {"budget_s": 0.1},
    "trip": {"segments": [1, 2], "time": "08:10", "weather": "rain", "deadline_ms": 2000},
    "observe": [ONE],
    "ride": {"fixes": msgspec.to_builtins(drive(ZIGZAG, every_s=10)), "weather": "rain"},
    "speeds": {"time": "08:10", "weather": "rain"},
    "set_private_areas": [{"x": 9000, "y": 0, "radius_m": 50}],
    "change_private_areas": {"add": [{"x": 9500, "y": 0, "radius_m": 50}]},
    "erase": {"segments": [2]},
    "control": {"share": True},
}


async def test_every_call_in_the_openapi_document_behaves_as_it_says(town, box):
    plain, client = box
    (other := town.folder / "other").mkdir()
    other = Town(other)  # on the first box's list it would be cut off, and so export nothing
    await town.closing.enter_async_context(other.closing)
    drawn, _ = await other.start("drawn", map=write_map(grid(), town.folder / "city.map").path)
    await client.wait_until_ready()
    _, document = await http(f"{plain.api}/openapi.json")

    def conforms(value, described):
        schema = described["content"]["application/json"]["schema"]
        jsonschema.validate(value, schema | {"components": document["components"]})

    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            node = drawn if path in ("/v1/rides", "/v1/speeds") else plain  # they need lines
            url, responses = node.api + (ASK if path == "/v1/ask" else path), operation["responses"]
            body = BODIES.get(operation.get("operationId"))
            if not path.startswith("/v1/"):
                assert (await http(url))[0] == 200, path
                continue
            status, refused = await http(url, method, "wrong", json=body)
            assert status == 401, path
            if path != "/v1/stream":
                conforms(refused, responses["4XX"])
                if "requestBody" in operation:
                    conforms(body, operation["requestBody"])
                status, result = await http(url, method, node.token, json=body)
                assert status == 200, result
                conforms(result, responses["200"])
    assert {"/v1/ask", "/v1/observations", "/v1/status"} < set(document["paths"])


async def test_an_answer_carries_its_tags_and_a_refusal_its_reason(box):
    node, _ = box
    _, answer = await http(f"{node.api}{ASK}&hop_limit=0", token=node.token)
    assert answer["outcome"] == "answer"
    assert (answer["node"], answer["path"], answer["age_ms"]) == ("box", ["box"], 0)
    model = node.device.archive.model
    assert [answer["model_version"]] == list(map(model.version_of, model.estimates))
    assert answer["low_s"] < answer["seconds"] == pytest.approx(60, rel=0.05)
    assert answer["degraded"] is ("reason" in answer)
    _, sunday = await http(f"{node.api}{ASK}&hop_limit=0&date=2027-01-03", token=node.token)
    assert sunday["outcome"] == "refusal"
    assert "reason" in sunday
    assert "seconds" not in sunday


async def test_a_malformed_question_gets_400_and_the_cause(box):
    node, _ = box
    for query, cause in [
        ("time=08:10&weather=rain", "segment"),
        ("segment=x&time=08:10&weather=rain", "segment"),
        ("segment=777&time=08:10&weather=rain", "segment 777"),
        ("segment=1&time=24:00&weather=rain", "HH:MM"),
        ("segment=1&time=08:10&weather=rainy", "did you mean rain"),
        ("segment=1&time=08:10&weather=rain&date=2027-02-30", "date"),
        ("segment=1&time=08:10&weather=rain&deadline_ms=0", "deadline_ms"),
        ("segment=1&time=08:10&weather=rain&hop_limit=-1", "hop_limit"),
        ("segment=1&time=08:10&weather=rain&hoplimit=1", "hoplimit"),
        ("segment=1&segment=2&time=08:10&weather=rain", "twice"),
    ]:
        status, body = await http(f"{node.api}/v1/ask?{query}", token=node.token)
        assert status == 400, query
        assert cause in body["error"]


async def test_a_batch_is_stored_whole_or_not_at_all_and_a_retry_is_harmless(box):
    node, client = box

    def post(**body):
        return http(f"{node.api}/v1/observations", "POST", node.token, **body)

    status, body = await post(json=[ONE, ONE | {"id": "b", "seconds": -1}])
    assert status == 400
    assert "observation 1: seconds" in body["error"]
    for broken in (b"", b"{}", b"[{", b"[" * 100_000, b'["\xff"]'):
        assert (await post(data=broken))[0] == 400
    assert await post(json=[ONE]) == (200, {"stored": 1, "duplicates": 0})
    assert await post(json=[ONE]) == (200, {"stored": 0, "duplicates": 1})
    assert (await post(json=[ONE | {"seconds": 99}]))[0] == 409
    assert (await client.status()).observations == 7


async def test_a_full_disk_refuses_observations_while_questions_are_answered(box, monkeypatch):
    node, client = box

    def full(*_):
        raise StoreUnwritable("the disk is full")

    with monkeypatch.context() as patch:
        patch.setattr(node.device.archive.store, "add", full)
        refused = await http(f"{node.api}/v1/observations", "POST", node.token, json=[ONE])
        assert refused == (507, {"error": "the disk is full"})
        await answered(client)
    assert (await client.observe([ONE])).stored == 1


async def test_metrics_tell_answers_from_refusals(box):
    node, client = box
    for segment in (1, 1, 2):
        await client.ask(segment, "08:10", "rain", hop_limit=0, deadline_ms=5000)
    _, text = await http(f"{node.api}/metrics")
    samples = [s for family in text_string_to_metric_families(text) for s in family.samples]

    def total(name, **labels):
        return sum(
            s.value for s in samples if s.name == name and labels.items() <= s.labels.items()
        )

    assert total("hivewise_replies_total") == total("hivewise_wait_seconds_count") == 3
    assert total("hivewise_replies_total", quality="refused") == 1
    assert total("hivewise_observations") == 6
    assert total("hivewise_map_info", digest=node.device.city.digest, segments="100") == 1
    assert total("hivewise_certificate_expiry_timestamp_seconds") > dt.datetime.now().timestamp()


async def test_a_hubs_metrics_tell_the_citys_quality_and_whether_maps_differ(town, box):
    node, client = box
    newer = town.folder / "newer.csv"
    newer.write_text((town.folder / "segments.csv").read_text() + "101,101,102,0,0,100,30\n")
    await client.init()
    _, phone = await town.start("ann", seeds=(node.peer,), map=newer)

    async def vouched():
        return (await answered(phone)).vouched_by == "box"

    await eventually(vouched)
    with pytest.raises(BadRequest, match="not a hub"):
        await phone.init()
    assert (await phone.ask(2, "08:10", "rain", deadline_ms=5000)).reason == "unknown"
    _, text = await http(f"{node.api}/metrics")
    families = {family.name: family for family in text_string_to_metric_families(text)}
    judged = {s.labels["quality"]: s.value for s in families["hivewise_judged"].samples}
    assert set(judged) == {"vouched", "degraded", "unknown", "failed"}
    assert judged["vouched"] >= 1 and judged["unknown"] == 1
    assert families["hivewise_other_maps"].samples[0].value == 0, "the phone has fetched the map"
    assert all(family.documentation for family in families.values())

    async def counted():
        return "\nhivewise_other_maps 1.0" in (await http(f"{node.api}/metrics"))[1]

    await town.start("other", seeds=(node.peer,), kind="fog", map=newer)
    await eventually(counted)


async def test_a_copy_of_a_data_folder_cannot_reach_the_original_node(town, box):
    (town.folder / "copy").mkdir()
    for name in ("api-url", "token"):
        shutil.copy(town.folder / "box/data" / name, town.folder / "copy")
    config = town.configure("ann", data=town.folder / "copy")
    async with Client.from_config(config) as copy:
        with pytest.raises(Unavailable, match="another data folder"):
            await copy.erase(everything=True)
    assert (await box[1].status()).observations == 6


def self_signed(folder):
    key, now = ec.generate_private_key(ec.SECP256R1()), dt.datetime.now(dt.UTC)
    name = x509.Name.from_rfc4514_string("CN=box")
    hosts = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    day = dt.timedelta(1)
    draft = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    pem = serialization.Encoding.PEM
    certificate = draft.add_extension(hosts, False).sign(key, hashes.SHA256())
    (folder / "tls.pem").write_bytes(certificate.public_bytes(pem))
    (folder / "tls.key").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return folder / "tls.pem", folder / "tls.key"


async def test_other_machines_may_ask_over_tls_and_do_nothing_else(town):
    certificate, key = self_signed(town.folder)
    node, owner = await town.start("box", public_api=PublicApi("127.0.0.1:0", certificate, key))
    await owner.observe(trips(1))
    ask_token = Folder(node.device.config.data).token("ask-token")

    app = await town.client(node.public_api, ask_token, trust=certificate)
    assert (await answered(app)).node == "box"
    assert (await app.trip([1], "08:10", "rain", deadline_ms=5000)).legs[0].source == "answer"
    for url, token in [
        (node.public_api, ask_token),
        (node.public_api, node.token),
        (node.api, ask_token),
    ]:
        other = await town.client(url, token, trust=certificate)
        for call in (other.observe([ONE]), other.erase(everything=True), other.shared()):
            with pytest.raises(NotAllowed):
                await call
    proxied = {"X-Forwarded-For": "192.0.2.7"}
    url = f"{node.api}/v1/observations"
    assert (await http(url, "POST", node.token, proxied, json=[ONE]))[0] == 403
    assert (await owner.status()).observations == 6

    tls = ssl.create_default_context(cafile=certificate)
    async with aiohttp.TCPConnector(ssl=tls) as connector:
        assert (await http(f"{node.public_api}/metrics", connector=connector))[0] == 401
    doubter = await town.client(node.public_api, ask_token)
    assert "CERTIFICATE" in (await doubter.ask(1, "08:10", "rain", deadline_ms=5000)).detail


async def test_a_reload_with_half_a_new_certificate_keeps_the_old_one_serving(town):
    certificate, key = self_signed(town.folder)
    node, owner = await town.start("box", public_api=PublicApi("127.0.0.1:0", certificate, key))

    async def serves(trusted):
        async with aiohttp.TCPConnector(ssl=trusted) as connector:
            return await http(f"{node.public_api}/healthz", connector=connector) == (200, "ok\n")

    old, old_key = ssl.create_default_context(cafile=certificate), key.read_bytes()
    new_key = self_signed(town.folder)[1].read_bytes()
    key.write_bytes(old_key)
    with pytest.raises(BadRequest, match="keeps its old certificate"):
        await owner.reload()
    assert await serves(old)
    key.write_bytes(new_key)
    await owner.reload()
    assert await serves(ssl.create_default_context(cafile=certificate))


async def test_idle_connections_make_way_for_callers_and_are_closed_in_time(town, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS", 20)
    certificate, key = self_signed(town.folder)
    node, owner = await town.start("box", public_api=PublicApi("127.0.0.1:0", certificate, key))
    await owner.observe(trips(1))
    ask_token = Folder(node.device.config.data).token("ask-token")
    early = await town.client(node.public_api, ask_token, trust=certificate)
    await answered(early)

    async def ended(reader):
        with suppress(ConnectionError):
            await reader.read()

    async def idle(url, sends=b""):
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        town.closing.callback(writer.close)
        writer.write(sends)
        return asyncio.create_task(ended(reader))

    crowd = [await idle(node.public_api) for _ in range(60)]
    await asyncio.wait_for(asyncio.gather(*crowd[:40]), 5)
    await answered(await town.client(node.public_api, ask_token, trust=certificate))
    assert (await early.ask(1, "08:10", "rain", deadline_ms=5000)).outcome == "answer"
    assert not crowd[-1].done()

    monkeypatch.setattr(connections, "STRANGER_S", 0.2)
    monkeypatch.setattr(connections, "IDLE_S", 0.2)
    other, _ = await town.start("other")
    call = f"GET /v1/status HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {other.token}\r\n\r\n"
    rests = [await idle(other.api, sends) for sends in (b"", call[:20].encode(), call.encode())]
    await asyncio.wait_for(asyncio.gather(*rests), 5)
