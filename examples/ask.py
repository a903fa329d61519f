"""Asks a node that is already running, without asyncio.

python examples/ask.py CONFIG SEGMENT...
"""

import sys

import hivewise

config, route = sys.argv[1], [int(segment) for segment in sys.argv[2:]]

with hivewise.BlockingClient.from_config(config) as node:
    reply = node.ask(route[0], "08:10", "rain")
    if reply.outcome == "answer":
        print(f"{reply.seconds} s, says {reply.node}", "(degraded)" if reply.degraded else "")
        if (pooled := reply.consensus) and pooled.experts > 1:  # this is what to show a rider
            print(f"{pooled.seconds} s, say {pooled.experts} devices together")
    elif reply.nearby is not None:
        print(f"not known for rain at 8; {reply.nearby.seconds} s in {reply.nearby.weather}")
    else:
        print(f"refused: {reply.reason}", "(try again)" if reply.worth_a_retry else "")

    trip = node.trip(route, "08:10", "rain")
    print(f"the trip takes {trip.seconds} s, and {trip.low_s} to {trip.high_s} s 4 times in 5")
    print(f"{trip.from_nearby + trip.from_free_flow} of its {len(trip.legs)} legs are guesses")

    by_bike = node.trip(route, "08:10", "rain", mode="bike")
    print(f"by bike it takes {by_bike.seconds} s", "(degraded)" if by_bike.degraded else "")
