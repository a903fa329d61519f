"""What a device makes for itself, before the authority enrols it."""

import hashlib
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.disk import make_folder, write_over
from hivewise.pki.identity import KEY_FILE, load_key, public_bytes, subject_of


def new_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def make_request(key: bytes, name: str) -> bytes:
    """A signing request: the name and the public key, with proof of holding the private one."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(subject_of(name))
    return builder.sign(load_key(key), hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def key_id(public_key: bytes) -> str:
    """Names a key in an enrolment token. It gives away no aliases."""
    return hashlib.sha256(b"enrol " + public_key).hexdigest()


def device_key_id(credentials: Path) -> str:
    """It makes the device's key, if the folder has none."""
    if not (path := credentials / KEY_FILE).exists():
        make_folder(credentials)
        write_over(path, new_key(), secret=True)
    return key_id(public_bytes(load_key(path.read_bytes()).public_key()))
