"""Has a design's nodes record their stalls, as the lab's apps do. They import this by name."""

import asyncio
import os
import time
from contextlib import contextmanager
from functools import partial

from hivewise.lab.records import StallLog
from hivewise.lab.run.cluster import device

LOOK_S = 0.05


def watched(router, host):
    stage, loop = device._stage, asyncio.get_running_loop()
    log = StallLog(stage.run, f"node-{os.getpid()}", [])

    def look(due):
        now = time.time()
        if zero := stage.board.zero:
            log.woke(due - zero, now - zero)
        loop.call_later(LOOK_S, look, now + LOOK_S)

    look(time.time())
    return router(host)


@contextmanager
def with_stalls_recorded(start, machines):
    with start(machines) as setup:
        setup.options["router"] = partial(watched, setup.options["router"])
        yield setup
