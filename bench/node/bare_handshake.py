"""The handshake that was not chosen, beside TLS 1.3.  python -m bench.node.bare_handshake

It is SIGMA-I written straight on the primitives, with the same certificates: the least that a
mutual handshake with hidden names can cost. See journal/resumption.md.
"""

import hashlib
import hmac
import statistics
import tempfile
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from hivewise.links.tls import Tls, make_context
from hivewise.pki.authority import Authority
from hivewise.pki.certs import Credentials, Identity

ROUNDS = 3000
CURVE, ECDSA = ec.SECP256R1(), ec.ECDSA(hashes.SHA256())
DIALLER, ANSWERER = b"the dialler ", b"the answerer"


class Bare:
    def __init__(self, credentials):
        self.credentials = credentials
        self.own = ec.generate_private_key(CURVE)
        self.share = self.own.public_key().public_bytes(
            Encoding.X962, PublicFormat.UncompressedPoint
        )

    def agree(self, share, transcript):
        theirs = ec.EllipticCurvePublicKey.from_encoded_point(CURVE, share)
        self.transcript = hashlib.sha256(transcript).digest()
        self.keys = hmac.digest(self.transcript, self.own.exchange(ec.ECDH(), theirs), "sha512")
        self.cipher = AESGCM(self.keys[:16])

    def prove(self, side):
        certificate = self.credentials.certificate.public_bytes(Encoding.DER)
        signature = self.credentials.key.sign(side + self.transcript + certificate, ECDSA)
        return self.cipher.encrypt(side, bytes([len(signature)]) + signature + certificate, None)

    def check(self, side, sealed):
        text = self.cipher.decrypt(side, sealed, None)
        signature, der = text[1 : 1 + text[0]], text[1 + text[0] :]
        certificate = x509.load_der_x509_certificate(der)
        identity = Identity.of(certificate)
        certificate.verify_directly_issued_by(self.credentials.authorities[identity.issuer])
        certificate.public_key().verify(signature, side + self.transcript + der, ECDSA)


def bare(credentials):
    dialler, answerer = Bare(credentials), Bare(credentials)
    answerer.agree(dialler.share, dialler.share + answerer.share)
    welcome = answerer.prove(ANSWERER)
    dialler.agree(answerer.share, dialler.share + answerer.share)
    dialler.check(ANSWERER, welcome)
    answerer.check(DIALLER, dialler.prove(DIALLER))
    assert dialler.keys == answerer.keys


def tls(context):
    dialler, answerer = Tls(context, dialler=True), Tls(context, dialler=False)
    _, keys = dialler.finish(answerer.begin(dialler.begin()))
    assert answerer.finish(dialler.flight())[1] == keys


def main():
    with tempfile.TemporaryDirectory() as scratch:
        Authority.create(Path(scratch, "ca")).provision("device", Path(scratch, "device"))
        credentials = Credentials.load(Path(scratch, "device"))
    handshakes = {"TLS 1.3": (tls, make_context(credentials)), "bare": (bare, credentials)}
    costs_us = {name: [] for name in handshakes}
    for _ in range(ROUNDS):
        for name, (handshake, given) in handshakes.items():
            began = time.process_time()
            handshake(given)
            costs_us[name].append((time.process_time() - began) * 1e6 / 2)
    for name, costs in costs_us.items():
        print(f"{name}: {statistics.median(costs):.0f} us for each side")


if __name__ == "__main__":
    main()
