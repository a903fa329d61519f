"""A request that is not HTTP is refused, and none of it is logged."""

import asyncio
from urllib.parse import urlsplit


async def test_a_malformed_request_is_not_logged(town, caplog):
    node, _ = await town.start("node")
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {node.token}\r\n"
    for request in (
        f"GET /v1/ask?segment=477&time=8:10 AM {head}\r\n",
        f'POST /v1/rides {head}Transfer-Encoding: chunked\r\n\r\n{{"lat": 51.477}}\r\n',
    ):
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(node.api).port)
        town.closing.callback(writer.close)
        writer.write(request.encode())
        assert b" 400 " in await reader.readline()
    assert "segment=477" not in caplog.text and "51.477" not in caplog.text
