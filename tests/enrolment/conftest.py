import pytest

from tests.enrolment.machine import Office


@pytest.fixture
async def city(tmp_path, monkeypatch):
    async with Office(tmp_path, monkeypatch) as office:
        yield office
