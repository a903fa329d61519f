"""What a device makes for itself, before the authority enrols it."""

import re
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.identity import DAY_S, load_key, subject_of


def new_key() -> bytes:
    """In PEM, with the time at which it was made below it, where readers skip it."""
    pem = ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return pem + b"Made: %d\n" % time.time()


def is_new_key(pem: bytes) -> bool:
    """Whether it says that it is under a day old."""
    made = re.search(rb"^Made: (\d{1,12})\s*$", pem, re.MULTILINE)
    return made is not None and abs(time.time() - int(made[1])) < DAY_S


def make_request(key: bytes, name: str) -> bytes:
    """A signing request: the name and the public key, with proof of holding the private one."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(subject_of(name))
    return builder.sign(load_key(key), hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
