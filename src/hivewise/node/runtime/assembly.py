"""Puts a node together, and takes it apart again."""

import asyncio
import gc
import logging
import signal
import socket
import sys
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from functools import partial
from importlib import import_module
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import urlsplit

from hivewise import _build
from hivewise.node.config import ANY_ADDRESS, Config, ConfigError, join_address, split_address
from hivewise.node.device import Device
from hivewise.node.editions.following import Following
from hivewise.node.enrolling import Enrolling
from hivewise.node.extras import extra
from hivewise.node.folder import Folder, replace
from hivewise.node.hooks import Hooks
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.logs import log_to_stderr
from hivewise.node.runtime.loop import run as run_loop
from hivewise.node.runtime.syscalls import use_huge_pages
from hivewise.node.store.archive import Archive
from hivewise.pki.certs import Credentials
from hivewise.routing.interface import RouterFactory
from hivewise.routing.peer import Peer

if TYPE_CHECKING:
    from hivewise.node.http.server import Server

_log = logging.getLogger(__name__)


class Node(NamedTuple):
    device: Device
    peer: str
    """The address that the UDP socket is bound to."""
    api: str
    """Empty if it has no listener."""
    token: str
    public_api: str | None


@asynccontextmanager
async def serve(
    config: Config,
    *,
    router: RouterFactory | None = None,
    hooks: Hooks | None = None,
    http: bool = True,
) -> AsyncIterator[Node]:
    """Runs a node on the current event loop. Leaving the block says goodbye to its peers."""
    if http:
        with extra("http", "a node that is not embedded with http=False"):
            from hivewise.node.http.server import Server, tls_context
    elif config.public_api is not None:
        raise ConfigError("public_api: a node that is embedded with http=False has no listener")
    if config.kind == "fog":  # now, and not in the turn in which it is given a seat
        import_module("hivewise.routing.hub.role")
    folder, hooks = Folder(config.data), hooks or Hooks()
    async with AsyncExitStack() as closing:
        if enrolling := Enrolling(config) if config.enrolment else None:
            with _setting("data", config.data):
                config.data.mkdir(mode=0o700, parents=True, exist_ok=True)
            with _setting("credentials", config.credentials):
                await enrolling.prepare()
        credentials = Credentials.load(config.credentials)
        with _setting("data", config.data):
            unlock = closing.enter_context(folder.lock())
            token, ask_token = folder.token(), folder.token("ask-token")
        editions = Following(config, credentials.authorities)
        archive = await Archive.load(config, editions.ids, editions.held.calendar, hooks)
        closing.push_async_callback(archive.close)
        bind, is_called = config.bind, config.advertised() is not None
        if bind == ANY_ADDRESS and not is_called and socket.has_dualstack_ipv6():
            bind = "[::]:0"
        with _setting("bind", bind):
            sock = open_socket(split_address(bind), is_called)
        router = router or Peer
        device = Device(config, editions, credentials, archive, sock, router, hooks)
        device.desk.admitted = device.peering.is_admitted
        device.before_sleep = unlock
        closing.callback(device.driver.close)
        if config.tcp_port and config.kind == "fog":
            with _setting("tcp_port", config.tcp_port):
                closing.callback((await device.driver.listen_on_tcp(config.tcp_port)).close)
        elif config.tcp_port:
            device.peering.fall_back_on_tcp(config.tcp_port)
        closing.push_async_callback(device.peering.close)
        listeners = await closing.enter_async_context(AsyncExitStack())
        closing.push_async_callback(device.stop)  # first, so that pending questions get replies
        await device.start()
        if enrolling:
            await closing.enter_async_context(enrolling.keeping(device))

        api, public_api = "", None
        if (public := config.public_api) is not None:
            server, tls = Server(device, ask_token), tls_context(public)
            server.admit_riders(public.origins, public.token_keys)
            with _setting("public_api.bind", public.bind):
                public_api = await server.listen(public.bind, listeners, tls)
            device.peering.on_reload = partial(server.reload_certificate, public)
        if http:
            api = await _listen_locally(Server(device, ask_token, token), config, folder, listeners)
        peer = join_address(*sock.getsockname()[:2])
        build = "compiled" if _build.compiled else "not compiled"
        build += ", portable packet path" if _build.compiled and not _build.native else ""
        _log.info(
            "%s is up: peers on %s, API on %s (%s)", credentials.name, peer, api or "no port", build
        )
        yield Node(device, peer, api, token, public_api)


async def _listen_locally(
    server: "Server", config: Config, folder: Folder, closing: AsyncExitStack
) -> str:
    """Where any port will do, the last one is tried first, so that clients outlast a restart."""
    host, port = split_address(config.api)
    url = None
    if not port:
        with suppress(OSError, ValueError):
            last_port = urlsplit(folder.api_url.read_text()).port or 0
            url = await server.listen(join_address(host, last_port), closing)
    with _setting("api", config.api):
        url = url or await server.listen(config.api, closing)
    with _setting("data", config.data):
        replace(folder.api_url, f"{url}\n")
    return url


def run(config: Config, *, router: RouterFactory | None = None, hooks: Hooks | None = None) -> None:
    """Takes over the process until SIGTERM or SIGINT. SIGHUP reloads its files."""
    from hivewise.node.http.connections import prepare_for_many_connections

    async def main() -> None:
        loop, stop = asyncio.get_running_loop(), asyncio.Event()
        loop.add_signal_handler(signal.SIGTERM, stop.set)
        loop.add_signal_handler(signal.SIGINT, stop.set)
        hung_up = asyncio.Event()
        loop.add_signal_handler(signal.SIGHUP, hung_up.set)
        async with serve(config, router=router, hooks=hooks) as node:
            loop.add_signal_handler(signal.SIGHUP, node.device.try_reload)
            if hung_up.is_set():  # it may have come after the files were read
                node.device.try_reload()
            await stop.wait()
            _log.info("saying goodbye")

    log_to_stderr()
    prepare_for_many_connections()
    # After each system call the loop waits this long for the store's thread to yield.
    sys.setswitchinterval(0.0005)
    # Queries make many short-lived objects, and a full collection stalls a hub.
    gc.set_threshold(10_000, 10, 20)
    if config.kind == "fog":
        use_huge_pages()
    try:
        run_loop(main())
    finally:
        for handler in logging.root.handlers:  # the caller may end the process abruptly
            handler.flush()


@contextmanager
def _setting(name: str, value: object) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigError(f"{name}: cannot use {value}: {error.strerror or error}") from None
