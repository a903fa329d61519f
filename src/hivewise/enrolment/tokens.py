"""Enrolment tokens: JWTs that the app's backend signs, each for one name and one key."""

import time
from typing import Final

import jwt
import msgspec

from hivewise.api.errors import NotAllowed
from hivewise.pki.identity import check_name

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


def make_token(
    secret: bytes, name: str, key: str, *, first: bool = False, life_s: int = LIFE_S
) -> str:
    """`key` is the device's `key_id`. Say `first` only if no device has ever had this name."""
    now = int(time.time())
    claims = msgspec.to_builtins(Claims(check_name(name), key, now, now + life_s, first=first))
    return jwt.encode(claims | {"aud": AUDIENCE}, secret.strip(), "HS256")


def read_token(secret: bytes, token: str) -> Claims:
    try:
        fields = jwt.decode(
            token, secret.strip(), ["HS256"], {"verify_iat": False}, audience=AUDIENCE
        )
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
