"""Signed ask tokens and CORS, on the public listeners of real boxes."""

import time

import jwt
import pytest
from aiohttp import test_utils, web
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.async_api import async_playwright

from hivewise.api import stream
from hivewise.node.config import ConfigError, PublicApi
from hivewise.node.folder import Folder
from hivewise.node.http.access import BadToken, TooOften
from hivewise.node.http.ask_tokens import AskTokens, Claims
from hivewise.node.http.origins import checked_origins
from tests.client.test_http_api import self_signed
from tests.client.town import ASK, answered, eventually, http, trips
from tests.console.test_console import CHROMIUM, OFFLINE

KEY, OTHER_KEY = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
FETCH = """([url, token]) => fetch(url, {headers: {Authorization: `Bearer ${token}`}})
    .then(response => response.json(), () => "blocked")"""


def signed(key=KEY, algorithm="EdDSA", **changes):
    claims = {"aud": "hivewise-ask", "sub": "rider", "exp": time.time() + 3600} | changes
    key = key and jwt.Key.load(key, algorithm)
    return jwt.encode({k: v for k, v in claims.items() if v is not None}, key, algorithm)


def write_keys(path, *keys):
    form = Encoding.PEM, PublicFormat.SubjectPublicKeyInfo
    path.write_bytes(b"".join(key.public_key().public_bytes(*form) for key in keys))
    return path


async def public_box(town, name, origins=(), **settings):
    """The node, its owner's client, and its public URL."""
    keys = write_keys(town.folder / "keys.pem", KEY)
    public = PublicApi("127.0.0.1:0", *self_signed(town.folder), origins, keys)
    node, owner = await town.start(name, public_api=public, **settings)
    return node, owner, node.public_api


@pytest.mark.long
@pytest.mark.skipif(not CHROMIUM, reason="needs chromium")
async def test_a_page_asks_two_boxes_with_one_token(town):
    async def blank(_):
        return web.Response(text="<title>App</title>", content_type="text/html")

    sites = [await town.closing.enter_async_context(test_utils.RawTestServer(blank)) for _ in "ab"]
    listed, unlisted = (str(site.make_url("/")) for site in sites)
    first, owner, one = await public_box(town, "a", (listed,))
    _, second, other = await public_box(town, "b", (listed,), kind="fog", seeds=(first.peer,))
    await owner.observe(trips(1))
    await answered(second)
    token = signed()
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM, args=OFFLINE)
        page = await browser.new_page(ignore_https_errors=True)
        await page.goto(listed)
        for url in one, other:

            async def answerer(url=url):
                return (await page.evaluate(FETCH, [url + ASK, token])).get("node")

            assert await eventually(answerer) == "a"
        assert "expired" in (await page.evaluate(FETCH, [one + ASK, signed(exp=1)]))["error"]
        await page.goto(unlisted)
        assert await page.evaluate(FETCH, [one + ASK, token]) == "blocked"
        await browser.close()


async def test_a_token_must_be_signed_in_date_and_meant_for_asking(town):
    _, _, url = await public_box(town, "a")
    assert (await http(url + ASK, token=signed(), ssl=False))[0] == 200
    for token in (
        signed(OTHER_KEY), signed(None, "none"), signed("x" * 32, "HS256"), signed(exp=1),
        signed(exp=None), signed(exp=float("nan")), signed(aud="hivewise-enrol"), signed(aud=None),
        signed(sub=None), signed(rate=0), signed(sub="x" * 2000), "a.b.c",
    ):  # fmt: skip
        assert (await http(url + ASK, token=token, ssl=False))[0] == 401
    for path in "/v1/status", "/v1/fleet", stream.PATH:
        assert (await http(url + path, token=signed(), ssl=False))[0] == 403


async def test_no_riders_token_reads_the_metrics(town):
    node, _, url = await public_box(town, "a")
    read = Folder(node.device.config.data).read_token
    for token, status in (signed(), 401), (read("ask-token"), 401), (read("metrics-token"), 200):
        assert (await http(f"{url}/metrics", token=token, ssl=False))[0] == status


async def test_a_rider_over_its_limit_is_refused_and_others_are_not(town):
    _, _, url = await public_box(town, "a")
    tokens = signed(rate=0.001), signed(rate=0.001, jti="new"), signed(rate=0.001, sub="other")
    assert [(await http(url + ASK, token=t, ssl=False))[0] for t in tokens] == [200, 429, 200]


def test_a_limit_allows_a_burst_and_then_its_rate(tmp_path):
    tokens, claims = AskTokens(write_keys(tmp_path / "keys", KEY)), Claims("rider", 0, rate=2)
    for now in [0] * 10 + [0.5]:
        tokens.charge(claims, now)
    with pytest.raises(TooOften) as refusal:
        tokens.charge(claims, 0.75)
    assert refusal.value.wait_s == 0.25


def test_a_key_that_is_taken_out_stops_working_and_a_bad_file_changes_nothing(tmp_path):
    tokens, old = AskTokens(path := write_keys(tmp_path / "keys", OTHER_KEY, KEY)), signed()
    path.write_text("nonsense")
    with pytest.raises(ConfigError, match="Ed25519 public keys"):
        tokens.reload()
    assert tokens.check(old).sub == "rider"
    write_keys(path, OTHER_KEY)
    tokens.reload()
    with pytest.raises(BadToken):
        tokens.check(old)


def test_origins_are_read_as_browsers_write_them():
    assert checked_origins(["https://App.example:443/"]) == {"https://app.example"}
    for wrong in "app.example", "https://app.example/page", "https://*.example":
        with pytest.raises(ConfigError, match="SCHEME"):
            checked_origins([wrong])
