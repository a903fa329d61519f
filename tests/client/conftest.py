import pytest

from tests.client.town import Town, trips


@pytest.fixture
async def town(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.chdir(tmp_path)
    town = Town(tmp_path)
    async with town.closing:
        yield town


@pytest.fixture
async def box(town):
    """A lone fog box that knows segment 1 at 8 in the rain, and its client."""
    node, client = await town.start("box")
    await client.observe(trips(1))
    return node, client
