"""`hivewise ca serve`."""

import logging
import ssl
from pathlib import Path

from aiohttp import web

from hivewise.enrolment.server import Service
from hivewise.node.config import ConfigError, service_url, split_address
from hivewise.node.fetching import trusting
from hivewise.node.runtime.logs import log_to_stderr


def run_service(
    folder: Path, bind: str, seeds: list[str], life_s: int, copies: list[str],
    certificate: Path | None, key: Path | None, trust: Path | None,
) -> None:  # fmt: skip
    host, port = split_address(bind, "--bind")
    if not all(split_address(seed, "--seed")[1] for seed in seeds):
        raise ConfigError("--seed: it needs a port other than 0")
    tls = None
    if (certificate is None) != (key is None):
        raise ConfigError("give both --certificate and --key, or neither")
    if certificate is not None:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            tls.load_cert_chain(certificate, key, password="")
        except OSError as error:
            raise ConfigError(f"cannot serve TLS with {certificate} and {key}: {error}") from None
    urls = [service_url(url, "--copy") for url in copies]
    app = Service(folder, tuple(seeds), life_s).app(urls, trusting(trust, "--trust"))
    log_to_stderr()
    web.run_app(
        app, host=host, port=port, ssl_context=tls, access_log=None, backlog=1024,
        print=lambda _: logging.getLogger(__name__).info("the enrolment service is up on %s", bind),
    )  # fmt: skip
