import pytest

from hivewise.pki.authority import Authority
from tests.secure.harness import Device, Network


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "ca")


@pytest.fixture
def network():
    return Network()


@pytest.fixture
def phone(network, authority):
    return network.add(Device(authority, "phone").credentials())


@pytest.fixture
def fog(network, authority):
    return network.add(Device(authority, "fog").credentials())
