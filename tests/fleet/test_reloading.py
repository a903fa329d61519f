"""A reload applies what it can."""

import pytest

from hivewise.api.errors import HivewiseError
from tests.client.town import ASK, http
from tests.fleet.test_browsers import OTHER_KEY, public_box, signed, write_keys


async def test_a_bad_credential_does_not_keep_a_removed_token_key_in_force(town):
    _, owner, url = await public_box(town, "a")
    assert (await http(url + ASK, token=signed(), ssl=False))[0] == 200
    write_keys(town.folder / "keys.pem", OTHER_KEY)
    (town.folder / "a/credentials/revoked.pem").write_text("cut short")
    with pytest.raises(HivewiseError, match="revocation list"):
        await owner.reload()
    assert (await http(url + ASK, token=signed(), ssl=False))[0] == 401
