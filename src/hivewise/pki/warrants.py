"""A warrant: the authority's word that the enrolment service's key may sign something.

One warrant covers all phones. Each hub has its own, which names its role and its key, so the
service can renew a hub but cannot make one. What the service signs carries its warrant as an
extension. An X.509 chain could not say that, nor fit in a handshake.
journal/enrolment-service.md has the reasons.
"""

import hashlib
from functools import lru_cache
from typing import Final, Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.identity import Identity, check_public_key

_OID: Final = x509.ObjectIdentifier("2.25.148214573962036415873204961177283502620")
_PURPOSE: Final = b"hivewise warrant\0"
_ECDSA: Final = ec.ECDSA(hashes.SHA256())


class Warrant(msgspec.Struct, frozen=True, array_like=True):
    key: bytes
    """The service's public key, from `short_key`."""
    signature: bytes
    life_s: int = 0
    """How long the service's certificates last. The authority does not sign this."""

    @classmethod
    def grant(cls, root: ec.EllipticCurvePrivateKey, key: bytes, hub: Identity | None) -> Self:
        return cls(key, root.sign(_text(key, hub), _ECDSA))

    @classmethod
    def of(cls, signed: x509.Certificate | x509.CertificateRevocationList) -> Self | None:
        for each in signed.extensions:
            if each.oid == _OID:
                return msgspec.msgpack.decode(each.value.public_bytes(), type=cls)
        return None

    def extension(self) -> x509.ExtensionType:
        return x509.UnrecognizedExtension(_OID, msgspec.msgpack.encode(self))

    def check(self, root: x509.Certificate, device: Identity | None) -> ec.EllipticCurvePublicKey:
        """Returns the service's key, or raises InvalidSignature. No device means any phone."""
        return _checked(root, self, _text(self.key, device))


def short_key(key: ec.EllipticCurvePublicKey) -> bytes:
    return key.public_bytes(serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint)


def whole_key(short: bytes) -> ec.EllipticCurvePublicKey:
    return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), short)


def service_mark(key: bytes) -> int:
    """Each serial number that this key signs begins with it, so one entry revokes them all."""
    return int.from_bytes(hashlib.sha256(key).digest()[:6]) | 1


def check_signature(certificate: x509.Certificate, root: x509.Certificate) -> None:
    """Raises InvalidSignature or ValueError, unless the authority signed it or warrants it."""
    if (warrant := Warrant.of(certificate)) is None:
        return certificate.verify_directly_issued_by(root)
    device = Identity.of(certificate)
    if device.service != service_mark(warrant.key):
        raise ValueError("its serial number is not one of the service's")
    key = warrant.check(root, device)
    key.verify(certificate.signature, certificate.tbs_certificate_bytes, _ECDSA)


def _text(key: bytes, device: Identity | None) -> bytes:
    if device is None or device.role == "phone":
        return _PURPOSE + msgspec.msgpack.encode((key, "phone"))
    return _PURPOSE + msgspec.msgpack.encode((key, device.role, device.name, device.alias_key))


@lru_cache(maxsize=8)
def _checked(root: x509.Certificate, warrant: Warrant, text: bytes) -> ec.EllipticCurvePublicKey:
    check_public_key(root.public_key()).verify(warrant.signature, text, _ECDSA)
    return whole_key(warrant.key)
