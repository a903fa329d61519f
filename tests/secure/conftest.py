import pytest

from hivewise.links.authority import Authority
from tests.secure.harness import Device, Network
from tests.secure.rigs import RealRig, SimRig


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


@pytest.fixture(params=[RealRig, pytest.param(SimRig, marks=pytest.mark.source)])
def rig(request, authority):
    """A phone and a hub that have met, on each wire in turn."""
    rig = request.param(authority)
    rig.meet()
    return rig
