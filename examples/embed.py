"""Runs a node inside the app, teaches it three made-up trips, and takes them back.

python examples/embed.py CONFIG SEGMENT
"""

import asyncio
import datetime as dt
import sys
import uuid

import hivewise


async def main(config: str, segment: int) -> None:
    async with hivewise.embed(config) as node:
        status = await node.wait_until_ready()
        print(f"{status.node} has joined")

        # A phone would hold back a trip that has only just ended.
        last_week = dt.date.fromisoformat(status.today) - dt.timedelta(weeks=1)
        trips = {
            str(uuid.uuid4()): (dt.datetime.combine(last_week, dt.time(8, minute)), seconds)
            for minute, seconds in ((5, 61.0), (20, 58.5), (40, 66.0))
        }
        await node.observe(
            hivewise.Observation(segment, time, "snow", seconds, id, mode="car", ongoing=False)
            for id, (time, seconds) in trips.items()
        )

        reply = await node.ask(segment, "08:10", "snow")
        print(f"{reply.outcome} from {reply.node}: {reply.seconds} s")
        print(f"contexts shared: {len(await node.shared())}")

        print(f"observations erased: {await node.erase(ids=trips)}")
        print(f"contexts shared: {len(await node.shared())}")


asyncio.run(main(sys.argv[1], int(sys.argv[2])))
