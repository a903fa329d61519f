"""The OpenAPI document, derived from the types that the server really decodes and encodes."""

from collections.abc import Iterator
from functools import cache
from typing import Any, Final

import msgspec

import hivewise
from hivewise.api import stream
from hivewise.api.encoding import Failure
from hivewise.api.meanings import REASONS, REPLY_FIELDS
from hivewise.api.replies import WORTH_A_RETRY
from hivewise.node.http.calls import CALLS, Call

_PLAIN: Final = {
    "/healthz": ("The process is alive.", ["200"]),
    "/readyz": ("200 once the node has joined, and 503 otherwise.", ["200", "503"]),
    "/metrics": ("Prometheus metrics.", ["200"]),
    "/openapi.json": ("This document.", ["200"]),
}
_SEGMENT_ID: Final = {
    "type": ["integer", "string"],
    "format": "int64",
    "pattern": "^-?[0-9]+$",
    "description": "Send it as a number or a string. From 2^53 on, it comes back as a string.",
}


@cache
def document() -> bytes:
    types = [Failure]
    for call in CALLS:
        types += [call.documented_as or call.takes, call.returns]
    (failure, *schemas), components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    del components["Reply"]["properties"]["routed"]
    _widen_ids(components)
    components["Reply"]["properties"]["reason"]["description"] = " ".join(
        f"`{reason}`: {meaning}{' (worth a retry)' * (reason in WORTH_A_RETRY)}."
        for reason, meaning in REASONS.items()
    )
    for name, meaning in REPLY_FIELDS.items():
        components["Reply"]["properties"][name]["description"] = meaning
    paths: dict[str, dict[str, Any]] = {}
    for call, takes, returns in zip(CALLS, schemas[::2], schemas[1::2], strict=True):
        operation = paths.setdefault(call.path, {})[call.method.lower()] = {
            "operationId": call.handle.__name__,
            "summary": call.handle.__doc__,
            "responses": {
                "200": {"description": "Done.", **_json(returns)},
                "429": {"description": "Too often: wait for Retry-After.", **_json(failure)},
                "4XX": {"description": "Wrong or not allowed: do not retry.", **_json(failure)},
                "5XX": {"description": "Not possible now: worth a retry.", **_json(failure)},
            },
        }
        operation |= _input(call, takes, components)
    for path, (summary, statuses) in _PLAIN.items():
        responses = {status: {"description": summary} for status in statuses}
        paths[path] = {"get": {"summary": summary, "security": [], "responses": responses}}
    switched = {"101": {"description": f"Upgraded to {stream.UPGRADE}."}}
    paths[stream.PATH] = {"get": {"summary": "The Python client's stream.", "responses": switched}}
    described = {
        "openapi": "3.1.0",
        "info": {"title": "Hivewise node", "version": hivewise.__version__},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
    return msgspec.json.encode(described)


def _widen_ids(components: dict[str, Any]) -> None:
    """Generated clients would otherwise hold an id in 32 bits, or in a float."""
    for component in components.values():
        for name, field in component.get("properties", {}).items():
            for schema in _integers(field):
                if name.endswith(("segment", "segments", "off_map", "successors")):
                    schema |= _SEGMENT_ID
                elif name in ("id", "model_version"):
                    schema["format"] = "int64"


def _integers(schema: dict[str, Any]) -> Iterator[dict[str, Any]]:
    if schema.get("type") == "integer":
        yield schema
    for inner in [schema["items"]] if schema.get("items") else schema.get("anyOf", ()):
        yield from _integers(inner)


def _input(call: Call, schema: dict[str, Any], components: dict[str, Any]) -> dict[str, Any]:
    if call.takes is None:
        return {}
    if call.method != "GET":
        return {"requestBody": {"required": True, **_json(schema)}}
    query = components[call.takes.__name__]
    parameters = [
        {"name": name, "in": "query", "required": name in query["required"], "schema": field}
        for name, field in query["properties"].items()
    ]
    return {"parameters": parameters}


def _json(schema: dict[str, Any]) -> dict[str, Any]:
    return {"content": {"application/json": {"schema": schema}}}
