import pytest

from tests.check.runs import Script


@pytest.fixture
def run(tmp_path):
    return Script(tmp_path)
