"""Ask tokens that an app's backend signs, so that one token works at every box."""

import re
import time
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Annotated, Final

import jwt
import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_public_key
from jwt.algorithms import OKPAlgorithm

from hivewise.node.config import ConfigError
from hivewise.node.http.access import BadToken, TooOften

AUDIENCE: Final = "hivewise-ask"
BURST_S: Final = 5.0
"""A rider who has rested may make this many seconds' calls at once."""
MAX_RIDERS: Final = 1 << 16
MAX_TOKEN_BYTES: Final = 1024
_PEM: Final = re.compile(rb"-----BEGIN .+?-----END [A-Z ]+-----", re.DOTALL)


class Claims(msgspec.Struct, frozen=True):
    sub: str
    """The rider. Its tokens share one limit, so fetching a new token gains nothing."""
    exp: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    """In seconds. The bound refuses milliseconds, with which a token would never expire."""
    rate: Annotated[float, msgspec.Meta(ge=0.001, le=1e6)] = 10.0
    """Calls a second, at each box."""


@dataclass(slots=True)
class _Bucket:
    calls: float
    at: float


class AskTokens:
    def __init__(self, keys: Path) -> None:
        self._path = keys
        self._buckets: dict[str, _Bucket] = {}
        self._older: dict[str, _Bucket] = {}
        # Checking a signature costs more than answering a question.
        self._claims = lru_cache(MAX_RIDERS)(self._verify)
        self.reload()

    def reload(self) -> None:
        """If it raises, the old keys stay in force."""
        try:
            found = [load_pem_public_key(pem) for pem in _PEM.findall(self._path.read_bytes())]
        except OSError as error:
            raise ConfigError(f"public_api.token_keys: {self._path}: {error.strerror}") from None
        except (ValueError, UnsupportedAlgorithm):
            found = []
        keys = [key for key in found if isinstance(key, Ed25519PublicKey)]
        if not keys or len(keys) < len(found):
            raise ConfigError(
                f"public_api.token_keys: {self._path} must hold only Ed25519 public keys, as PEM"
            )
        self._keys = [jwt.PyJWK(OKPAlgorithm.to_jwk(key, as_dict=True)) for key in keys]
        self._claims.cache_clear()

    def check(self, token: str) -> Claims:
        claims = self._claims(token)
        if claims.exp <= time.time():
            raise BadToken("the token has expired")
        return claims

    def charge(self, claims: Claims, now: float) -> None:
        """Counts one call, or raises `TooOften`."""
        if len(self._buckets) >= MAX_RIDERS:  # two generations bound the table
            self._older, self._buckets = self._buckets, {}
        most = max(claims.rate * BURST_S, 1.0)
        bucket = self._buckets.get(claims.sub) or self._older.get(claims.sub) or _Bucket(most, now)
        self._buckets[claims.sub] = bucket
        bucket.calls, bucket.at = min(bucket.calls + (now - bucket.at) * claims.rate, most), now
        if bucket.calls < 1:
            raise TooOften(claims.rate, (1 - bucket.calls) / claims.rate)
        bucket.calls -= 1

    def _verify(self, token: str) -> Claims:
        if len(token) > MAX_TOKEN_BYTES:
            raise BadToken(f"a token has at most {MAX_TOKEN_BYTES:,} bytes")
        for key in self._keys:
            try:
                # `check` looks at the expiry each time. A backend's clock may be a little ahead.
                claims = jwt.decode(
                    token, key, ["EdDSA"], {"verify_exp": False, "verify_iat": False},
                    audience=AUDIENCE,
                )  # fmt: skip
                return msgspec.convert(claims, Claims)
            except jwt.InvalidSignatureError:
                continue
            except (jwt.InvalidTokenError, msgspec.ValidationError) as error:
                raise BadToken(f"the token is not valid: {error}") from None
        raise BadToken("the token is not signed by any of this box's token_keys")
