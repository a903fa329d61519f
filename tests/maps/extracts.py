"""Small OpenStreetMap extracts, drawn in metres."""

from math import cos, radians, remainder
from pathlib import Path

from hivewise.model.lines import DEGREE_M


def way(*nodes, **tags):
    """A residential street unless the tags say otherwise. In a key, __ stands for a colon."""
    return nodes, tags if "route" in tags else {"highway": "residential"} | tags


def xml_of(nodes, ways, origin=(12.0, 51.0)):
    """`nodes` has metres east and north by id, and perhaps tags. `ways` is by id too."""

    def tagged(tags):
        return "".join(f'<tag k="{k.replace("__", ":")}" v="{v}"/>' for k, v in tags.items())

    lines = ['<?xml version="1.0" encoding="UTF-8"?>', '<osm version="0.6">']
    for id, (east, north, *tags) in nodes.items():
        lon = remainder(origin[0] + east / DEGREE_M / cos(radians(origin[1])), 360)
        place = f'lon="{lon:.7f}" lat="{origin[1] + north / DEGREE_M:.7f}"'
        lines.append(f'<node id="{id}" version="1" {place}>{"".join(map(tagged, tags))}</node>')
    for id, (refs, tags) in ways.items():
        along = "".join(f'<nd ref="{ref}"/>' for ref in refs)
        lines.append(f'<way id="{id}" version="1">{along}{tagged(tags)}</way>')
    return "\n".join([*lines, "</osm>\n"])


def write_extract(path, nodes, ways, origin=(12.0, 51.0)):
    Path(path).write_text(xml_of(nodes, ways, origin))
    return Path(path)


def grid(side, block_m=200):
    """The nodes and ways of a square town. Node 203 is in row 2 and column 3, counted from 1."""
    each = range(1, side + 1)
    nodes = {100 * row + n: (n * block_m, row * block_m) for row in each for n in each}
    ways = {row: way(*(100 * row + n for n in each)) for row in each}
    return nodes, ways | {100 + n: way(*(100 * row + n for row in each)) for n in each}
