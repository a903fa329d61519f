"""A node's settings, read from one TOML file. Paths in it are relative to that file."""

import datetime as dt
import ipaddress
import json
import os
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Final
from urllib.parse import urlsplit

import msgspec

from hivewise.api.errors import HivewiseError
from hivewise.files.numbers import DecimalMark
from hivewise.links.wire import PAIR
from hivewise.model.calendar import Calendar
from hivewise.model.context import Mode
from hivewise.model.offsets import rules_of
from hivewise.routing.interface import LONGEST_LEASE_S, Kind

MAX_DEPOSIT_S: Final = int(LONGEST_LEASE_S)
ANY_ADDRESS: Final = "0.0.0.0:0"
FIRST_EDITION_FILE: Final = "first-edition"
SEEDS_FILE: Final = "seeds"
"""In the credentials' folder, from the enrolment service, for a config with no map or no seeds."""


class ConfigError(HivewiseError, ValueError):
    """The message names the setting to change."""


class PublicApi(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A second listener, for apps that run no node. It takes only questions, and only over TLS."""

    bind: str
    certificate: Path
    key: Path
    origins: tuple[str, ...] = ()
    """The web pages that browsers will let call."""
    token_keys: Path | None = None
    """The public keys of the app's backend, which signs riders' ask tokens."""


class Config(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    map: Path
    """The map whose ids this node's apps use: a segments CSV, a built map or an edition."""
    time_zone: str
    """The city's, such as Europe/Copenhagen. The machine's own zone is never used."""
    seeds: tuple[str, ...]
    """Nodes to join through. Required, since a node with none founds a network of its own."""
    credentials: Path
    """The folder with this device's key and certificate, which give it its name."""
    data: Path
    map_decimal: DecimalMark | None = None
    """The map's decimal mark. It is needed only where a number such as 1,250 leaves doubt."""
    map_ragged: bool = False
    """Whether the map's rows may leave out, or add, empty cells at their ends."""
    kind: Kind = "phone"
    bind: str = ANY_ADDRESS
    """The UDP socket for peers. Port 0 is any free one, which suits a node that only dials out.
    The host [::] takes both IPv4 and IPv6, and so does the default if nobody dials this node."""
    tcp_port: Annotated[int, msgspec.Meta(ge=1, le=65535)] | None = None
    """Where the network's boxes take phones whose UDP is blocked. A box listens there, on the host
    of `bind`, and a phone calls there. It is off until the operator has chosen and opened one."""
    advertise: str | None = None
    """Where others can dial this node. It is never guessed. Port 0 stands for the bound one."""
    advertise_ipv6: str | None = None
    """A hub's IPv6 host, beside the IPv4 one of `advertise`, and with the same port."""
    api: str = "127.0.0.1:0"
    capacity: Annotated[int, msgspec.Meta(ge=1, le=1_000_000)] | None = None
    """Queries a second handled for others. More takes more links, memory and processor."""
    relay: bool = False
    """Whether a phone may serve as a hub, at some cost in battery, until its app says otherwise."""
    hide_ends: bool = True
    """Whether a phone keeps the roads at the ends of its trips to itself. Turn it off only where
    those are no secret, as for a fleet's vans: see journal/trip-ends.md."""
    lease_ms: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 1000
    """How long an answer may be repeated. Shorter is fresher, but loads the experts more."""
    today: dt.date | None = None
    """Fixes the date, for replaying the past."""
    made_up_trips: bool = False
    """Spares a phone the wait, the shift and the hiding of ends, so that it shares at once. It is
    off since those guard a rider. The lab turns it on: see journal/hold-back.md."""
    weekend: tuple[str, ...] = ("sat", "sun")
    holidays: tuple[dt.date, ...] = ()
    """They count as weekend days. An edition's calendar, or else the boxes', overrules this one."""
    public_api: PublicApi | None = None
    mode: Mode | None = None
    """Of the observations that name none. Without it they are a car's, unless they look walked."""
    deposit_s: Annotated[int, msgspec.Meta(ge=0, le=MAX_DEPOSIT_S)] = MAX_DEPOSIT_S
    """How long keepers may answer for a phone that is asleep. With 0, it is asked live."""
    live: bool = False
    """Whether this phone is asked live all the same, and deposits nothing."""
    vehicle: bool = False
    """Whether this phone is a fleet vehicle's unit. Like a box, it then gives `now`, and holds no
    trip back. That would show where a rider is, so it is off: see journal/now.md."""
    enrolment: str | tuple[str, ...] = ()
    """The URL of the enrolment service, or of each copy. It gives a map, time zone and seeds."""
    enrolment_trust: Path | None = None
    """The certificates by which to check those URLs, in place of the system's."""

    def __post_init__(self) -> None:
        unset = "UTC" if self.enrolment_urls else ""
        try:
            Calendar.of(self.weekend)
            rules_of(self.time_zone or unset)
        except ValueError as error:
            raise ConfigError(str(error)) from None
        if self.made_up_trips and self.today is None:
            raise ConfigError("made_up_trips: only for a replay, which must also set today")
        if self.vehicle and (self.kind == "fog" or self.hide_ends or not self.live):
            raise ConfigError("vehicle: only for a phone with live = true and hide_ends = false")
        for seed in self.seeds:
            if split_address(seed, "seeds")[1] == 0:
                raise ConfigError(f"seeds: {seed!r} needs a port other than 0")
        _numeric(self.bind, "bind")
        if not _numeric(self.api, "api").is_loopback:
            raise ConfigError("api: must be on loopback. To serve other machines, set public_api")
        if self.public_api is not None:
            _numeric(self.public_api.bind, "public_api.bind")
        advertised = self.advertised()
        if advertised is None and (self.kind == "fog" or self.relay):
            raise ConfigError("advertise: set it to the HOST:PORT where others can dial this hub")
        if advertised is not None and is_wildcard(split_address(advertised, "advertise")[0]):
            raise ConfigError(f"advertise: nobody can dial the wildcard address {advertised!r}")
        if (host := self.advertise_ipv6) is not None:
            if not _is_ipv6_host(host):
                raise ConfigError(f"advertise_ipv6: {host!r} is not a host such as 2001:db8::1")
            if advertised is None or advertised[0] == "[" or split_address(self.bind)[0] != "::":
                raise ConfigError('advertise_ipv6: needs bind = "[::]:PORT" and advertise for IPv4')

    @property
    def calendar(self) -> Calendar:
        return Calendar.of(self.weekend, self.holidays, self.time_zone or "UTC")

    @property
    def enrolment_urls(self) -> list[str]:
        urls = [self.enrolment] if isinstance(self.enrolment, str) else self.enrolment
        return [service_url(url, "enrolment") for url in urls]

    def today_by(self, calendar: Calendar) -> dt.date:
        return self.today or dt.datetime.now(calendar.clock).date()

    def advertised(self) -> str | None:
        """A phone only dials out unless told otherwise. A fog box may use what it binds."""
        if self.advertise is None and self.kind == "fog":
            return None if is_wildcard(split_address(self.bind)[0]) else self.bind
        return self.advertise


class FileConfig(Config, frozen=True, kw_only=True):
    """It knows its file, so that a reload can read that again."""

    file: Path


RELOADED: Final = (
    "map", "map_decimal", "map_ragged", "time_zone", "weekend", "holidays", "seeds", "relay",
)  # fmt: skip
"""The settings that a reload applies. Any other needs a restart."""


def reread(config: Config) -> tuple[Config, list[str]]:
    """With what a reload can apply of its file, and the changed settings that it cannot."""
    if not isinstance(config, FileConfig):
        return config, []
    new, old = (msgspec.structs.asdict(each) for each in (load_config(config.file), config))
    changed = {name: value for name, value in new.items() if value != old[name]}
    applied = {name: value for name, value in changed.items() if name in RELOADED}
    if config.advertised() is None:  # it cannot relay before it has an address
        applied.pop("relay", None)
    return msgspec.structs.replace(config, **applied), [n for n in changed if n not in applied]


def given_seeds(config: Config) -> tuple[str, ...]:
    """Those that the enrolment service last gave."""
    if config.enrolment:
        with suppress(FileNotFoundError):
            return tuple(
                (config.credentials / SEEDS_FILE).read_text("utf-8", "replace").splitlines()
            )
    return ()


def service_url(url: str, setting: str) -> str:
    """A new device learns from this URL which authority to trust, so it must not be forged."""
    with suppress(ValueError):
        scheme, host = urlsplit(url).scheme, urlsplit(url).hostname
        is_local = scheme == "http" and ipaddress.ip_address(host or "").is_loopback
        if is_local or (host and scheme == "https"):
            return url.rstrip("/")
    raise ConfigError(f"{setting}: {url!r} is not an https URL; http is only for 127.0.0.1")


def split_address(text: str, setting: str = "address") -> tuple[str, int]:
    try:
        parts = urlsplit(f"//{text}")
        is_plain = parts.netloc == text and "@" not in text and text.split() == [text]
        if parts.hostname and parts.port is not None and is_plain:
            parts.hostname.encode("idna")
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise ConfigError(f"{setting}: {text!r} is not HOST:PORT (IPv6 goes in brackets)")


def join_address(host: str, port: int) -> str:
    """A hub on both IPv4 and IPv6 gets both addresses, with a space between."""
    return " ".join(f"[{h}]:{port}" if ":" in h else f"{h}:{port}" for h in host.split(PAIR))


def _is_ipv6_host(text: str) -> bool:
    try:
        host = ipaddress.IPv6Address(text)
    except ValueError:
        return False
    return not (host.is_unspecified or host.is_link_local or host.scope_id or host.ipv4_mapped)


def is_wildcard(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return False


def _numeric(text: str, setting: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    host, _ = split_address(text, setting)
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        raise ConfigError(f"{setting}: {host!r} is not an IP address") from None


def local_path(text: str) -> Path:
    """A file's name is UTF-8 on the disk, even where the process's locale is ASCII."""
    return Path(os.fsdecode(text.encode()))


def path_text(path: Path | str) -> str:
    """Undoes `local_path`, so that a file's name or a command's argument can go into JSON."""
    return os.fsencode(path).decode(errors="replace")


def load_config(path: str | Path) -> Config:
    folder = Path(path).absolute().parent

    def beside(_: type, value: Any) -> Path:
        if not (isinstance(value, str) and value):
            raise TypeError("Expected a path in quotes")
        return folder / os.path.expanduser(local_path(value))

    try:
        settings = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
        if settings.get("enrolment"):
            settings.setdefault("seeds", [])
            if "map" not in settings:  # that edition has a calendar too
                first = f"{settings.get('credentials')}/{FIRST_EDITION_FILE}"
                settings = {"map": first, "time_zone": ""} | settings
        config = msgspec.convert(settings, Config, dec_hook=beside)
        return FileConfig(**msgspec.structs.asdict(config), file=Path(path).absolute())
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{path}: not UTF-8 text; save it as UTF-8") from None
    except ValueError as error:
        raise ConfigError(f"{path}: {error}") from None


def write_config(config: Config, path: Path) -> None:
    """Only what differs from the defaults is written."""
    settings = msgspec.to_builtins(config, enc_hook=path_text)
    settings.pop("file", None)
    for name, value in settings.pop("public_api", {}).items():
        settings[f"public_api.{name}"] = value
    # These strings, numbers, booleans and arrays are spelt alike in JSON and TOML.
    lines = [f"{name} = {json.dumps(v, ensure_ascii=False)}\n" for name, v in settings.items()]
    path.write_text("".join(lines), encoding="utf-8")
