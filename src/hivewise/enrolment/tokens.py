"""Enrolment tokens: JWTs that the app's backend signs, each for one name and one key."""

import re
import time
from base64 import urlsafe_b64encode
from typing import Final

import jwt
import msgspec

from hivewise.api.errors import NotAllowed
from hivewise.pki.identity import CertificateError, check_name

AUDIENCE: Final = "hivewise-enrol"
LIFE_S: Final = 600
MAX_LIFE_S: Final = 86_400
_AHEAD_S: Final = 60
"""How far the backend's clock may be ahead of the service's."""


class Claims(msgspec.Struct):
    sub: str
    key: str
    iat: float
    exp: float
    role: str = "phone"
    first: bool = False


def load_secret(secret: bytes) -> jwt.PyJWK:
    if not re.fullmatch(rb"[\w+/=-]{32,}", secret := secret.strip()):
        raise CertificateError("the token secret must be at least 32 letters and digits")
    return jwt.PyJWK({"kty": "oct", "k": urlsafe_b64encode(secret).decode()}, "HS256")


def make_token(
    secret: bytes, name: str, key: str, *, first: bool = False, life_s: int = LIFE_S
) -> str:
    """`key` is the device's `key_id`. Say `first` only if no device has ever had this name."""
    if not re.fullmatch("[0-9a-f]{64}", key):
        raise CertificateError(f"{key!r} is not a key's id, which `hivewise ca key` prints")
    now = int(time.time())
    claims = msgspec.to_builtins(Claims(check_name(name), key, now, now + life_s, first=first))
    return jwt.encode(claims | {"aud": AUDIENCE}, load_secret(secret), "HS256")


def read_token(secret: jwt.PyJWK, token: str) -> Claims:
    try:
        fields = jwt.decode(token, secret, ["HS256"], {"verify_iat": False}, audience=AUDIENCE)
        claims = msgspec.convert(fields, Claims)
    except jwt.ExpiredSignatureError:
        raise NotAllowed("the token has expired; get a new one") from None
    except (jwt.InvalidTokenError, msgspec.ValidationError) as error:
        raise NotAllowed(f"the token is not valid: {error}") from None
    if not claims.exp - claims.iat <= MAX_LIFE_S:
        raise NotAllowed(f"a token may last at most {MAX_LIFE_S} s")
    if claims.iat > time.time() + _AHEAD_S:
        raise NotAllowed("the token is dated in the future; correct the clock that signed it")
    if claims.role != "phone":
        raise NotAllowed(f"the token is for the role {claims.role}; the service enrols only phones")
    return claims
