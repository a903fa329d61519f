"""What a device makes for itself, before the authority enrols it."""

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.identity import load_key, subject_of


def new_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def make_request(key: bytes, name: str) -> bytes:
    """A signing request: the name and the public key, with proof of holding the private one."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(subject_of(name))
    return builder.sign(load_key(key), hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
