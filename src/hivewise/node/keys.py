"""The id of a device's key, which an enrolment token names."""

import hashlib
from pathlib import Path

from hivewise.pki.disk import make_folder, write_over
from hivewise.pki.identity import KEY_FILE, load_key, public_bytes
from hivewise.pki.keys import new_key


def key_id(public_key: bytes) -> str:
    """Names a key in an enrolment token. It gives away no aliases."""
    return hashlib.sha256(b"enrol " + public_key).hexdigest()


def device_key_id(credentials: Path) -> str:
    """It makes the device's key, if the folder has none."""
    if not (path := credentials / KEY_FILE).exists():
        make_folder(credentials)
        write_over(path, new_key(), secret=True)
    return key_id(public_bytes(load_key(path.read_bytes()).public_key()))
