"""OpenSSL's TLS 1.3 handshake, one flight at a time, for the sake of its exported keys."""

from functools import lru_cache, partial
from typing import Final, NamedTuple, Self

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL, crypto

from hivewise.links.wire import MAX_PACKET
from hivewise.pki.certs import Credentials, Identity
from hivewise.pki.identity import CertificateError, common_name, parsing
from hivewise.pki.warrants import Warrant, check_signature

_LABEL: Final = b"EXPORTER-hivewise-link"
_NO_CHECK_TIME: Final = 0x200000
"""OpenSSL's X509_V_FLAG_NO_CHECK_TIME. `Credentials.fault` judges dates, for old sessions too."""
_ID_BIT: Final = 1 << 31
"""Set in every connection id, and clear in the first four bytes of every handshake packet."""


class HandshakeError(Exception):
    """The peer's flight was malformed, or its certificate is not from a trusted authority."""


class Secrets(NamedTuple):
    """What both ends know after a handshake, and nobody else."""

    key: bytes
    dialler_id: int
    """The connection id on packets to the dialler."""
    answerer_id: int
    control_key: bytes
    """Seals the few packets about this session that are not data."""

    @classmethod
    def of(cls, material: bytes) -> Self:
        # The ids differ in their last bit, which keeps the two directions' nonces apart.
        connection_id = int.from_bytes(material[16:20]) | _ID_BIT
        return cls(material[:16], connection_id, connection_id ^ 1, material[20:36])


def make_context(credentials: Credentials) -> SSL.Context:
    """For a node that makes many handshakes."""
    context = _trusting(tuple(credentials.authorities.values()))
    context.use_certificate(credentials.certificate)
    context.use_privatekey(credentials.key)
    return context


def lone_handshake(credentials: Credentials, *, dialler: bool) -> "Tls":
    """For a node that makes few. A context costs more than a handshake, and is large to keep, so
    this borrows the process's own, which holds only the authorities."""
    return Tls(_shared(tuple(credentials.authorities.values())), credentials, dialler=dialler)


def _trusting(roots: tuple[x509.Certificate, ...]) -> SSL.Context:
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    # One group: a post-quantum key share alone would be larger than a packet.
    context.set_tmp_ecdh(ec.SECP256R1())
    context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")  # processors speed up this hash
    context.set_options(SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.set_mode(SSL.MODE_RELEASE_BUFFERS | 0x8)  # SSL_MODE_NO_AUTO_CHAIN: peers have the root
    context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT, partial(_verify, roots))
    context.set_verify_depth(0)
    store = context.get_cert_store()
    assert store is not None
    store.set_flags(_NO_CHECK_TIME)
    for root in roots:
        store.add_cert(crypto.X509.from_cryptography(root))
    return context


def _verify(
    roots: tuple[x509.Certificate, ...], connection: SSL.Connection, certificate: crypto.X509,
    error: int, depth: int, ok: int,
) -> bool:  # fmt: skip
    """OpenSSL knows only the authority, so it refuses what the enrolment service has signed."""
    if ok or depth:
        return bool(ok)
    return _is_warranted(roots, crypto.dump_certificate(crypto.FILETYPE_ASN1, certificate))


@lru_cache(maxsize=1)  # OpenSSL asks more than once
def _is_warranted(roots: tuple[x509.Certificate, ...], der: bytes) -> bool:
    try:
        with parsing("the certificate"):
            certificate = x509.load_der_x509_certificate(der)
            by_name = {common_name(root.subject): root for root in roots}
            check_signature(certificate, by_name[common_name(certificate.issuer)])
            return Warrant.of(certificate) is not None
    except CertificateError:
        return False


_shared: Final = lru_cache(maxsize=2)(_trusting)


class Tls:
    """One end of one handshake. It is large, so nothing keeps it once the keys are out."""

    __slots__ = ("_connection",)

    def __init__(
        self, context: SSL.Context, own: Credentials | None = None, *, dialler: bool
    ) -> None:
        """`own` is needed unless the context has them."""
        self._connection = SSL.Connection(context)
        if own is not None:
            self._connection.use_certificate(own.certificate)
            self._connection.use_privatekey(own.key)
        if dialler:
            self._connection.set_connect_state()
        else:
            self._connection.set_accept_state()

    def begin(self, flight: bytes = b"") -> bytes:
        """This end's first flight: the dialler's hello, or the answer to one."""
        if self._advance(flight):
            raise HandshakeError("the handshake ended early")
        return self.flight()

    def finish(self, flight: bytes) -> tuple[Identity, Secrets]:
        """Take the peer's last flight. The dialler then has one more `flight` to send."""
        if not self._advance(flight):
            raise HandshakeError("the flight is incomplete")
        certificate = self._connection.get_peer_certificate(as_cryptography=True)
        if certificate is None:
            raise HandshakeError("no certificate")
        try:
            identity = Identity.of(certificate)
        except ValueError as error:
            raise HandshakeError(str(error)) from error
        return identity, Secrets.of(self._connection.export_keying_material(_LABEL, 36))

    def flight(self) -> bytes:
        try:
            return self._connection.bio_read(MAX_PACKET)
        except SSL.WantReadError:
            raise HandshakeError("the flight is incomplete") from None

    def _advance(self, flight: bytes) -> bool:
        try:
            if flight:
                self._connection.bio_write(flight)
            self._connection.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            raise HandshakeError(str(error)) from error
        return True
