"""A real service, with a box and a phone that look after themselves."""

import asyncio

import pytest
from aiohttp.test_utils import TestServer as Listener

from hivewise.enrolment.server import Service
from hivewise.node.config import load_config
from hivewise.node.runtime.assembly import serve
from tests.secure.harness import ca


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.05)


@pytest.mark.long
async def test_a_phone_joins_from_a_token_and_a_url_and_renews_itself(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    columns = "segment,from_node,to_node,x,y,length_m,free_flow_s"
    (tmp_path / "map.csv").write_text(f"{columns}\n8812,1,2,250,0,500,36\n")
    (tmp_path / "days.toml").write_text(
        'time_zone = "Europe/Copenhagen"\nweekend = ["sat", "sun"]\nholidays = []\n'
    )
    ca("create ca")
    ca("request box box")
    ca("enrol ca box/device.csr box --role fog")
    ca("publish ca --map map.csv --calendar days.toml")
    ca("delegate ca service")
    (tmp_path / "van/token").write_text(ca(f"token service/token.secret van {ca('key van')}"))

    def config(name, rest):
        path = tmp_path / f"{name}.toml"
        path.write_text(f'credentials = "{name}"\ndata = "{name}-data"\n{rest}')
        return load_config(path)

    of_box = 'kind = "fog"\nbind = "127.0.0.1:0"\nseeds = []\nmap = "ca/edition"\ntime_zone = "UTC"'
    async with (
        serve(config("box", of_box)) as box,
        Listener(Service(tmp_path / "service", (box.peer,), 30).app()) as service,
        serve(config("van", f'enrolment = "{service.make_url("")}"')) as van,
    ):
        first = van.device.peering.credentials.expires_at
        await until(lambda: van.device.status().ready)
        assert van.device.status().time_zone == "Europe/Copenhagen"
        await until(lambda: van.device.peering.credentials.expires_at > first)
        assert not (tmp_path / "van/token").exists()
