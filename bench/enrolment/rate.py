"""How many new phones `hivewise ca serve` enrols a second, each over a connection of its own.

    python -m bench.enrolment.rate [--phones 20000] [--copies 1] [--tls]

Keys and tokens are made beforehand, and each certificate is checked afterwards. With several
copies, the time ends once each has heard of every phone. `--tls` needs `openssl`.
"""

import argparse
import asyncio
import ssl
import subprocess
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import aiohttp
import msgspec
import uvloop
from cryptography import x509

from hivewise.api.enrolment import News
from hivewise.enrolment.register import Register
from hivewise.pki.identity import Identity
from hivewise.pki.warrants import check_signature
from tests.enrolment.served import ServedTown

AT_ONCE = 128


def use_tls(town):
    """Returns the service's options, and the callers' context."""
    pem, key = town.folder / "web.pem", town.folder / "web.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=enrol"
    command += f" -addext subjectAltName=IP:{town.host}"
    subprocess.run([*command.split(), "-keyout", key, "-out", pem], check=True, capture_output=True)
    town.urls = [url.replace("http", "https") for url in town.urls]
    options = "--certificate", pem, "--key", key, "--trust", pem
    return options, ssl.create_default_context(cafile=pem)


async def measure(town, phones, tls):
    await town.set_up("box")
    options, trust = use_tls(town) if tls else ((), True)
    for copy in range(len(town.urls)):
        await town.serve(copy, *options)
    waiting, replies = iter([(f"p{n}", town.application(f"p{n}")) for n in range(phones)]), {}

    async def apply(session, url):
        for name, application in waiting:
            async with session.post(f"{url}/v1/enrol", data=application) as reply:
                replies[name] = await reply.read()

    connector = aiohttp.TCPConnector(force_close=True, limit=0, ssl=trust)
    async with aiohttp.ClientSession(connector=connector) as session:
        began, urls = time.monotonic(), (town.urls * AT_ONCE)[:AT_ONCE]
        await asyncio.gather(*(apply(session, url) for url in urls))
    for folder in town.services:
        with closing(Register(folder)) as register:
            while sum(1 for _ in register) < phones:
                await asyncio.sleep(0.1)
    took_s = time.monotonic() - began
    for name, reply in replies.items():
        pem = msgspec.json.decode(reply, type=News).certificate
        certificate = x509.load_pem_x509_certificate(pem)
        check_signature(certificate, *town.authority.roots.values())
        assert Identity.of(certificate).name == name
    print(f"{len(replies):,} phones in {took_s:.1f} s: {len(replies) / took_s:,.0f} a second")


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=20_000)
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    with TemporaryDirectory() as folder:
        town = ServedTown(Path(folder), copies=options.copies)
        async with town.closing:
            await measure(town, options.phones, options.tls)


if __name__ == "__main__":
    uvloop.run(main())
