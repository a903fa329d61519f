"""Under gevent every thread is the same real one, which can run only one event loop."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from hivewise import Unavailable
from hivewise.blocking import _Runner


async def running_loop():
    return asyncio.get_running_loop()


@pytest.mark.real_clock
@pytest.mark.parametrize("order", [1, -1])
def test_two_clients_share_the_loop_until_both_have_closed(monkeypatch, order):
    async def as_another_green_thread():
        with monkeypatch.context() as patch:
            patch.setattr(threading, "current_thread", threading.main_thread)
            return _Runner()

    async def for_ever():
        begun.set()
        await asyncio.Event().wait()

    monkeypatch.setattr("hivewise.blocking.GRACE_S", 0.01)
    begun, host = threading.Event(), _Runner()
    first, last = [host, host.wait(as_another_green_thread)][::order]
    loop = first.wait(running_loop)
    with ThreadPoolExecutor() as pool:
        pending = pool.submit(first.wait, for_ever)
        begun.wait()
        first.close()
        assert isinstance(pending.exception(), Unavailable)
    assert last.wait(running_loop) is loop
    last.close()
    assert loop.is_closed()


@pytest.mark.real_clock
def test_a_client_shares_a_loop_that_began_while_its_thread_was_starting(monkeypatch):
    def only_on_the_new_thread():
        if threading.current_thread() is caller:
            raise RuntimeError("no running event loop")
        return loop

    host, caller = _Runner(), threading.current_thread()
    loop = host.wait(running_loop)
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "get_running_loop", only_on_the_new_thread)
        late = _Runner()
    host.close()
    used = late.wait(running_loop)
    late.close()
    assert used is loop and loop.is_closed()


@pytest.mark.real_clock
def test_a_client_waits_for_a_stopping_loop_whose_join_was_interrupted(monkeypatch):
    def until_it_has_closed():
        if loop.is_closed():
            return None
        assert not looked.is_set(), "it spins, and no other green thread can run"
        looked.set()
        return loop

    def stop():
        loop.runners.clear()
        stopping.set()
        looked.wait()
        loop.stop()

    stopping, looked = threading.Event(), threading.Event()
    loop = _Runner().wait(running_loop)
    loop.call_soon_threadsafe(stop)
    stopping.wait()
    monkeypatch.setattr(loop.thread, "join", lambda: None)
    monkeypatch.setattr("hivewise.blocking._loop_here", until_it_has_closed)
    _Runner().close()
