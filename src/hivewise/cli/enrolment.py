"""`hivewise ca serve`."""

import asyncio
import logging
import signal
import ssl
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from aiohttp import web

from hivewise.enrolment.server import Service
from hivewise.node.config import ConfigError, service_url, split_address
from hivewise.node.fetching import trusting
from hivewise.node.http.connections import Listener, prepare_for_many_connections
from hivewise.node.runtime.logs import log_to_stderr
from hivewise.pki.stamps import stamp_of


class _Tls:
    """The service's own certificate, which is read again when its files change."""

    def __init__(self, certificate: Path | None, key: Path | None) -> None:
        if (certificate is None) != (key is None):
            raise ConfigError("give both --certificate and --key, or neither")
        self._files = [each for each in (certificate, key) if each]
        self._stamps: list[str] = []
        self.listener: Listener | None = None
        self.context: ssl.SSLContext | None = None
        self._load()

    def _load(self) -> None:
        if (stamps := [stamp_of(file) for file in self._files]) != self._stamps:
            certificate, key = self._files
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            try:
                context.load_cert_chain(certificate, key, password="")
            except OSError as error:
                raise ConfigError(
                    f"cannot serve TLS with {certificate} and {key}: {error}"
                ) from None
            self.context, self._stamps = context, stamps

    async def follow(self) -> None:
        self._load()
        if self.listener is not None:
            self.listener.tls = self.context


def run_service(
    folder: Path, bind: str, seeds: list[str], life_s: int, copies: list[str],
    certificate: Path | None, key: Path | None, trust: Path | None,
) -> None:  # fmt: skip
    address = split_address(bind, "--bind")
    if not all(split_address(seed, "--seed")[1] for seed in seeds):
        raise ConfigError("--seed: it needs a port other than 0")
    tls, urls = _Tls(certificate, key), [service_url(url, "--copy") for url in copies]
    (trusted := partial(trusting, trust, "--trust"))()
    service = Service(folder, tuple(seeds), life_s)
    app = service.app(urls, trusted, {"take the new TLS certificate": tls.follow})
    log_to_stderr()
    prepare_for_many_connections()
    asyncio.run(_serve(app, address, tls, bind))


async def _serve(app: web.Application, address: tuple[str, int], tls: _Tls, bind: str) -> None:
    stop = asyncio.Event()
    async with AsyncExitStack() as closing:
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0, auto_decompress=False)
        await runner.setup()
        closing.push_async_callback(runner.cleanup)
        assert runner.server is not None
        tls.listener = Listener(address, runner.server, tls.context)
        closing.callback(tls.listener.close)
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        logging.getLogger(__name__).info("the enrolment service is up on %s", bind)
        await stop.wait()
