"""A map as GeoJSON, to look at in other tools."""

from collections.abc import Iterator

import msgspec

from hivewise.model.citymap import CityMap, unproject


def geojson_lines(city: CityMap) -> Iterator[bytes]:
    """One FeatureCollection, with a feature on each line.

    A segments CSV gives only midpoints, so its features are points, with no OpenStreetMap ways.
    """
    yield b'{"type":"FeatureCollection","features":['
    for rank, road in enumerate(city.segments.values(), 1):
        about = msgspec.structs.asdict(road) | {"zone": city.zone_of[road.segment], "osm_ways": []}
        del about["x"], about["y"]
        x, y = road.x, road.y
        geometry: dict[str, object]
        if line := city.lines.get(road.segment):
            about["osm_ways"] = line.ways()
            geometry = {"type": "LineString", "coordinates": line.points()}
        else:
            point = [round(part, 6) for part in unproject(x, y)] if city.geographic else [x, y]
            geometry = {"type": "Point", "coordinates": point}
        feature = {"type": "Feature", "geometry": geometry, "properties": about}
        yield msgspec.json.encode(feature) + b"," * (rank < len(city.segments))
    yield b"]}"
