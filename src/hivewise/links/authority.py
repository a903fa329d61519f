"""The certificate authority: it signs devices' public keys, and has no part in routing.

key = new_key()                               # on the device, where it stays
request = make_request(key, "d-81f3")
certificate = Authority(folder).enrol(request)  # on the operator's machine or backend
"""

import os
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import lru_cache
from pathlib import Path
from typing import Final, Self

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from hivewise.model.aliases import ALIAS_MARK
from hivewise.pki.bulletin import Bulletin, Signer
from hivewise.pki.delegation import (
    DELEGATION_FILE,
    MARK_BYTES,
    SERVICE_KEY_FILE,
    TOKEN_SECRET_FILE,
    Delegation,
    Devices,
)
from hivewise.pki.disk import make_folder, sync_folder, write_new, write_over
from hivewise.pki.edition import EDITION_FILE
from hivewise.pki.hublist import HubList, Run
from hivewise.pki.identity import (
    AUTHORITY_FILE,
    BACKDATE_S,
    CERTIFICATE_FILE,
    DAY_S,
    KEY_FILE,
    REVOKED_FILE,
    CertificateError,
    Identity,
    alias_key,
    check_name,
    check_public_key,
    common_name,
    date_of,
    date_text,
    device_subject,
    key_mark,
    load_key,
    parsing,
    pseudonym_of,
    public_bytes,
    read_identities,
    subject_of,
)
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.ledger import LEDGER_FILE, Ledger, create_ledger, open_ledger
from hivewise.pki.roles import Role
from hivewise.pki.seating import Seating
from hivewise.pki.series import Series
from hivewise.pki.warrants import Warrant, short_key, whole_key

AUTHORITY_DAYS: Final = 20 * 365
DEVICE_DAYS: Final = 365
MAX_DAYS: Final = 100 * 365

SIGNING_KEY_FILE: Final = "authority.key"
HANDED_OVER: Final = (CERTIFICATE_FILE, AUTHORITY_FILE, REVOKED_FILE)

_WAITING_KEY_FILE: Final = "authority.key.waiting"
_UNFINISHED_FILE: Final = "authority.unfinished"
"""While it is there, nothing relies on the folder, and `create` may start afresh."""
_MADE: Final = (
    SIGNING_KEY_FILE,
    REVOKED_FILE,
    EDITION_FILE,
    LEDGER_FILE,
    AUTHORITY_FILE,
    _WAITING_KEY_FILE,
)
_PEM: Final = serialization.Encoding.PEM


def refuse_existing(folder: Path, *files: str) -> None:
    for file in files:
        if os.path.lexists(folder / file):
            raise CertificateError(f"{folder / file} exists, and is never overwritten")


class Authority:
    """A folder with the authority's key and a ledger of all that it signed. Arguments and results
    are PEM. Several threads or processes may use one folder at once."""

    def __init__(
        self, folder: Path, clock: Callable[[], float] = time.time, *, unsaved_key: bytes = b""
    ) -> None:
        self.folder = folder
        self._clock = clock
        try:
            self.certificate = (folder / AUTHORITY_FILE).read_bytes()
            self._key = load_key(unsaved_key or (folder / SIGNING_KEY_FILE).read_bytes())
        except OSError as error:
            raise CertificateError(
                f"no usable authority in {folder}: {error.filename}: {error.strerror}"
            ) from error
        self.identity = read_identities(self.certificate)[0]
        self.roots = {self.identity.name: x509.load_pem_x509_certificate(self.certificate)}
        self._signer = Signer(self._key, self.identity)
        self._for_phones = lru_cache(maxsize=1)(self._signer.for_phones)  # asked at each enrolment

    @classmethod
    def create(
        cls,
        folder: Path,
        *,
        days: int = AUTHORITY_DAYS,
        clock: Callable[[], float] = time.time,
        replaces: "Authority | None" = None,
    ) -> Self:
        """One that `replaces` another starts from its list of hubs, so that no box changes seat.
        Whatever that one has revoked, or revokes from now on, is revoked here too."""
        if replaces is not None and _key_waits(folder) and replaces._finish_or_remove(folder):
            return cls(folder, clock)
        if (folder / _UNFINISHED_FILE).exists():
            if not os.path.lexists(folder / SIGNING_KEY_FILE):
                _remove(folder)
            (folder / _UNFINISHED_FILE).unlink(missing_ok=True)
        refuse_existing(folder, *_MADE)
        if replaces is not None:
            with replaces._open() as old:
                old.refuse_if_restored("hand its list of hubs on")
        pem = new_key()
        key = load_key(pem)
        # Certificates refer to their authority by name, so its successor needs another.
        name = f"hivewise-{secrets.token_hex(6)}"
        certificate = (
            _draft(subject_of(name), name, key.public_key(), clock(), clock() + _lifetime_s(days))
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(_usage(authority=True), critical=True)
            .sign(key, hashes.SHA256())
        )
        make_folder(folder)
        write_new(folder / _UNFINISHED_FILE, b"")
        try:
            write_new(folder / AUTHORITY_FILE, certificate.public_bytes(_PEM))
            create_ledger(folder)
            authority = cls(folder, clock, unsaved_key=pem)
            authority._begin(pem, replaces)
            _release_key(folder)
            (folder / _UNFINISHED_FILE).unlink(missing_ok=True)
        except BaseException:
            if replaces is not None and (
                _key_waits(folder) or (folder / SIGNING_KEY_FILE).exists()
            ):
                with suppress(OSError, CertificateError):  # or else the next attempt does it
                    replaces._finish_or_remove(folder)
            else:
                _remove(folder)
            raise
        return authority

    def _finish_or_remove(self, successor: Path) -> bool:
        """Whether it was finished. A ledger that names a successor revokes nothing without it."""
        with self._open() as ledger:
            ledger.refuse_if_restored("hand its list of hubs on")
            is_named = ledger.successor is not None and _holds(successor, ledger.successor[0])
            if is_named:
                _release_key(successor)
            else:
                _remove(successor)
        return is_named

    def _begin(self, key: bytes, replaces: "Authority | None") -> None:
        """The key waits until the old ledger names this one, so a half-made one signs nothing."""
        with nullcontext() if replaces is None else replaces._open() as replaced:
            with self._open(new=True) as ledger:
                if replaces is not None and replaced is not None:
                    ledger.inherit(Seating(replaced).to_hand_on(), replaced)
                    ledger.bar(replaced.marks())
                    replaced.carry(ledger)
                    ledger.may_lack_an_edition = replaced.may_lack_an_edition
                    self._series(ledger).keep_up_with(replaces._series(replaced))
            write_new(self.folder / _WAITING_KEY_FILE, key, secret=True)
            if replaces is not None and replaced is not None:
                (self.folder / _UNFINISHED_FILE).unlink()
                sync_folder(self.folder)
                way = os.path.relpath(self.folder.resolve(), replaces.folder.resolve())
                replaced.successor = self.identity.name, way

    def enrol(
        self,
        request: bytes,
        *,
        name: str | None = None,
        days: int = DEVICE_DAYS,
        role: Role = "phone",
        sector: str | None = None,
    ) -> bytes:
        """Sign a device's request, under `name` if given and otherwise the name that it asks for.

        A name belongs to one key until it is revoked, and a revoked key is never signed again.
        The role is the operator's choice alone: nothing in a request can ask for one.
        A fog box joins the list of hubs, which `revocations()` then holds. Boxes that may fail
        together should have the same `sector`, so that each zone's keepers lie in different ones.
        """
        asked, key = read_request(request)
        name = check_name(asked if name is None else name)
        with self._open() as ledger:
            is_new_key = not ledger.knows_key(public_bytes(key))
            certificate = self._issue(ledger, name, key, days, role)
            if is_new_key and role == "fog":
                held = Seating(ledger).vacate(name)
                sector = held if sector is None else sector
            Seating(ledger).admit(name, role)
            if sector is not None:
                Seating(ledger).place({name: sector})
            return certificate

    def refuse_occupied(self, folder: Path) -> None:
        """Unless it holds no more than a `hand_over` that was cut short has left."""
        root = folder / AUTHORITY_FILE
        is_begun = root.is_file() and root.read_bytes() == self.certificate
        refuse_existing(folder, *(CERTIFICATE_FILE, SIGNING_KEY_FILE) if is_begun else HANDED_OVER)

    def hand_over(self, certificate: bytes, folder: Path) -> None:
        """Write the three public files that a device needs beside its key, its own last."""
        self.refuse_occupied(folder)
        make_folder(folder)
        device = read_identities(certificate)[0]
        write_over(folder / AUTHORITY_FILE, self.certificate)
        write_over(folder / REVOKED_FILE, self.revocations(device.role, device.name))
        write_over(folder / CERTIFICATE_FILE, certificate)

    def provision(
        self, name: str, folder: Path, *, role: Role = "phone", sector: str | None = None
    ) -> None:
        """Make a whole credentials folder, key included, for a device on this same machine."""
        refuse_existing(folder, KEY_FILE, *HANDED_OVER)
        key = new_key()
        self.hand_over(self.enrol(make_request(key, name), role=role, sector=sector), folder)
        write_new(folder / KEY_FILE, key, secret=True)

    def renew(
        self,
        name: str,
        *,
        days: int = DEVICE_DAYS,
        role: Role | None = None,
        not_revoked: bool = False,
    ) -> bytes:
        """A fresh certificate for the key that the device has, and by default for its role.

        Its old one runs to its end. `not_revoked` is the operator's word for it, where a restored
        ledger cannot tell.
        """
        with self._open() as ledger:
            key = check_public_key(serialization.load_der_public_key(ledger.key_of(name)))
            held = ledger.role_of(name)
            certificate = self._issue(ledger, name, key, days, role or held, not_revoked)
            if role not in (None, held):
                Seating(ledger).promote(name, role)
            return certificate

    def revoke(
        self,
        *names: str,
        keys: Iterable[bytes] = (),
        ban: bool = False,
        keep_seat: bool = False,
        no_successor: bool = False,
    ) -> bytes:
        """Shut these devices out, and retire those that are hubs. Returns `revocations()`.

        For a device that the ledger has lost, put its request or certificate in `keys`. With
        neither to hand, `ban` shuts out the names themselves, for good and whatever their keys.
        `keep_seat` is for the lab, which has itself killed the box that it gives a new key.
        With no device at all it only signs anew, without what has expired.

        An authority that is replacing this one revokes them too. With `no_successor` it is
        forgotten instead, for when it was given up or is on another machine.
        """
        found = [(name, public_bytes(key)) for name, key in map(_read_key, keys)]
        with self._open() as ledger:
            if no_successor:
                ledger.successor = None
            if not names and not found:
                ledger.sign_anew()
                if not ledger.restored:
                    Seating(ledger).publish()
            else:
                for name in names:
                    ledger.revoke_name(check_name(name), ban=ban)
                with self._open_successor(ledger) as heir:
                    if heir is None:
                        _revoke_keys(ledger, names, found, keep_seat)
                    else:
                        _revoke_in_both(ledger, heir, names, found, keep_seat)
        return self.revocations()

    def delegate(self, folder: Path, *, replace: bool = False) -> None:
        """Make the folder that each copy of the enrolment service starts from. With `replace`, the
        earlier service's key is revoked, and so is every certificate that it signed."""
        # The delegation is written last. Without it, this was cut short or the file was lost.
        is_unfinished = not os.path.lexists(folder / DELEGATION_FILE)
        with self._open() as ledger:
            ledger.refuse_if_restored("delegate")
            if not (is_unfinished and service_key_in(folder) == ledger.service_key):
                self._make_service(ledger, folder, replace, is_unfinished)
                if (successor := self._successor(ledger)) is not None:
                    with successor._open() as heir:
                        heir.succeed(ledger)
                        heir.bar(ledger.marks())
        self.write_delegation()
        for file in (EDITION_FILE, DELEGATION_FILE):
            with suppress(FileNotFoundError):
                write_over(folder / file, (self.folder / file).read_bytes())

    def _make_service(self, ledger: Ledger, folder: Path, replace: bool, unfinished: bool) -> None:
        own_files = SERVICE_KEY_FILE, TOKEN_SECRET_FILE
        if unfinished and {file.name for file in folder.glob("*")} <= set(own_files):
            for file in own_files:
                (folder / file).unlink(missing_ok=True)
        refuse_existing(folder, *own_files, SIGNING_KEY_FILE)
        if ledger.service_key and not replace:
            raise CertificateError(
                "this authority has a service already; copy its folder to run another copy. "
                "If its key has leaked, give --replace, which revokes all that it signed"
            )
        make_folder(folder)
        write_new(folder / SERVICE_KEY_FILE, key := new_key(), secret=True)
        write_new(folder / TOKEN_SECRET_FILE, secrets.token_hex(32).encode(), secret=True)
        ledger.service_key = short_key(load_key(key).public_key())

    def write_delegation(self) -> bool:
        """Bring the file for the enrolment service up to date. False if there is no service."""
        with self._open() as ledger:
            if not (key := ledger.service_key):
                return False
        with self._open() as ledger:  # by now `revoked.pem` is written, even after a crash
            ledger.refuse_if_restored("write the enrolment service's file")
            listed = HubList(ledger.hubs).seat_of
            hubs: dict[str, Warrant | None] = dict.fromkeys(listed)
            in_force = {name: hub for name, hub in ledger.hub_keys().items() if hub}
            for name, hub in in_force.items():
                renews = name in listed or hub.role == "relay"
                hubs[name] = Warrant.grant(self._key, key, hub) if renews else None
            hubs_keys = frozenset(hub.alias_key for hub in in_force.values())
            boxes = frozenset(hub.alias_key for hub in in_force.values() if hub.role == "fog")
            secret = self._signer.name_secret(key)
            devices = Devices(
                ledger.phone_keys(),
                hubs_keys,
                ledger.unchecked,
                secret,
                ledger.inherited_keys(),
                boxes,
            )
            delegation = Delegation(
                ledger.next_delegation(), self.certificate, self.revocations(),
                self.revocations("phone"), Warrant.grant(self._key, key, None), hubs,
                [mark.to_bytes(MARK_BYTES) for mark in ledger.marks()], ledger.forgotten_until,
                ledger.earlier_services, ledger.generation,
                devices.sealed(self._key, whole_key(key)),
            )  # fmt: skip
            write_over(self.folder / DELEGATION_FILE, msgspec.msgpack.encode(delegation))
        return True

    def successor(self) -> "Authority | None":
        """The one that is replacing this one, if it is at hand."""
        with self._open() as ledger:
            return self._successor(ledger)

    def unchecked(self, *names: str) -> list[str]:
        """Those of which only the enrolment service can tell whether any device has them."""
        with self._open() as ledger:
            return [name for name in names if ledger.service_key and not ledger.has_key(name)]

    def forget_earlier_lists(self) -> None:
        """For when every phone has been online since the list of hubs last changed."""
        with self._open() as ledger:
            Seating(ledger).forget_earlier()

    def note_upgraded(self) -> None:
        """For when every box runs 0.9.0 or later. From 20 boxes on, a zone then has 8 keepers."""
        with self._open() as ledger:
            Seating(ledger).widen()

    def note_settled(self, number: int) -> None:
        """Take it from a box: two thirds of the boxes before this list have heard of it. Boxes then
        need not remember that, and the seats of those that it retired can be freed."""
        with self._open() as ledger:
            Seating(ledger).note_settled(number)

    def revocations(self, role: Role = "fog", name: str | None = None) -> bytes:
        """What a device of this role keeps as `revoked.pem`: see `bulletin`. With a phone's `name`
        it also revokes that phone's earlier keys, so that the phone can take their deposits back.
        """
        self._refuse_if_replaced()
        pem = (self.folder / REVOKED_FILE).read_bytes()
        if role == "phone" and name is not None:
            with self._open() as ledger:
                marks = frozenset(key_mark(alias_key(key)) for key in ledger.keys_of(name))
            if len(marks) > 1:
                return self._signer.for_phones(pem, marks)
        return self._for_phones(pem) if role == "phone" else pem

    def hubs(self) -> HubList:
        with self._open() as ledger:
            return HubList(ledger.hubs, ledger.signed_hubs).aged(ledger.now)

    def list_hubs(self, names: Iterable[str], sectors: Mapping[str, str] | None = None) -> HubList:
        """Seat many boxes at once, before they are enrolled. Each is then handed the whole list."""
        with self._open() as ledger:
            Seating(ledger).add([check_name(name) for name in names])
            if sectors:
                Seating(ledger).place(sectors)
        return self.hubs()

    def retire(self, *names: str, switched_off: bool = False) -> HubList:
        """Take boxes off the list. Say `switched_off` only of those that will never run again."""
        with self._open() as ledger:
            Seating(ledger).retire(names, switched_off)
        return self.hubs()

    def set_sector(self, sector: str, *names: str) -> None:
        """For boxes that are already listed. An empty sector is none."""
        with self._open() as ledger:
            Seating(ledger).place(dict.fromkeys(names, sector))

    def declare_lost(self, *zones: int | Run, epochs: Sequence[int]) -> None:
        """Give up the deposits that these zones' keepers lack, so that their labels end. With no
        zone it is said of all. Only the disks with these `epochs` begin the zones again."""
        with self._open() as ledger:
            Seating(ledger).declare_lost(zones, epochs)

    def recover(self, *bulletins: Bulletin) -> None:
        """After a restore: take up what hubs hold. With nothing, the folder was only moved."""
        with self._open() as ledger:
            ledger.recover(bulletins)
            others = [name for each in bulletins for name in each.other_issuers]
            if others and ledger.successor is None:  # it was made after the backup
                ledger.successor = others[0], ""
            Seating(ledger).take_up([each.hubs for each in bulletins])
            if bulletins and (successor := self._successor(ledger)) is not None:
                with successor._open() as heir:
                    heir.bar(marks := ledger.marks())
                    heir.revoke_marked(marks)
                    heir.sign_anew()
                    ledger.carry(heir)

    @contextmanager
    def editions(self, *, recovering: bool = False) -> Iterator[Series]:
        """For `maps.publishing`. It holds off all other users of the folder meanwhile."""
        with self._open() as ledger:
            ledger.refuse_if_restored("publish an edition")
            if recovering:
                ledger.may_lack_an_edition = False
            elif ledger.may_lack_an_edition:
                raise CertificateError(
                    "cannot publish an edition: this authority was restored, and may have signed "
                    "one since its backup. Run `hivewise ca recover CA DATA` with a hub's data "
                    "folder, or with --nothing-lost if you know that it has not"
                )
            own = self._series(ledger)
            if (successor := self._successor(ledger)) is None:
                yield own
                return
            with successor._open() as heir:
                own.keep_up_with(heirs := successor._series(heir))
                yield own
                heirs.keep_up_with(own)

    def _series(self, ledger: Ledger) -> Series:
        return Series(ledger, self.folder, self._key)

    def warnings(self) -> list[str]:
        """What the operator has yet to do."""
        with self._open() as ledger:
            return ledger.warnings() + Seating(ledger).warnings()

    def alias_keys(self) -> Iterator[tuple[bytes, str]]:
        """The key of each device's aliases, with its name. Revoked devices are among them."""
        last = 0
        while True:
            with self._open() as ledger:  # a piece at a time, so that enrolment can go on
                rows = ledger.keys_after(last, 20_000)
            if not rows:
                return
            last = rows[-1][0]
            yield from ((alias_key(key), name) for _, name, key in rows)

    def issued(self) -> list[tuple[Identity, bool]]:
        """Every certificate signed, oldest first, and whether it is revoked."""
        with self._open() as ledger:
            return ledger.issued()

    def sign(
        self,
        name: str,
        key: ec.EllipticCurvePublicKey,
        role: Role,
        *,
        first: bool,
        days: int = DEVICE_DAYS,
        starts_after: int = 0,
        generation: int = 0,
    ) -> x509.Certificate:
        """By itself this leaves no row in the ledger, so the device could never be revoked."""
        now, last = self._clock(), self.identity.expires_at
        if now >= last:
            raise CertificateError(f"the authority expired {date_text(last)}; create a new one")
        if starts_after >= now:
            raise CertificateError(
                f"{name} was revoked on {date_text(starts_after + BACKDATE_S)}, which is still to "
                "come by this machine's clock; correct that, or choose another name"
            )
        now = max(now, starts_after + BACKDATE_S + 1)
        pseudonym = pseudonym_of(self._signer.name_secret(), name, starts_after + 1)
        subject = device_subject(name, role, first, 0, generation, pseudonym)
        expires_at = min(now + _lifetime_s(days), last)
        both_ends = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
        return (
            _draft(subject, self.identity.name, key, now, expires_at)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_usage(authority=False), critical=True)
            .add_extension(x509.ExtendedKeyUsage(both_ends), critical=False)
            .sign(self._key, hashes.SHA256())
        )

    def disown(self, device: Identity) -> bytes:
        """A signed list that revokes a key which `sign` took, and which the ledger cannot know."""
        entry = key_mark(device.alias_key), self._clock()
        return self._signer.series(device.role != "phone", self.identity.expires_at, [entry])[0]

    def _issue(
        self,
        ledger: Ledger,
        name: str,
        key: ec.EllipticCurvePublicKey,
        days: int,
        role: Role,
        not_revoked: bool = False,
    ) -> bytes:
        public = public_bytes(key)
        ledger.check_claim(name, public, role)
        Seating(ledger).check_role(name, role)
        if not not_revoked and ledger.may_have_been_revoked(name):
            raise CertificateError(
                f"the ledger was restored, and {name} may have been revoked since the backup: hubs "
                "forget that once a certificate has expired. If you know that it was not, renew "
                "it with --not-revoked. Otherwise revoke it, and enrol a new key"
            )
        known = ledger.knows(name)
        if not known and name.startswith(ALIAS_MARK):
            raise CertificateError(f"a name cannot start with {ALIAS_MARK}, which marks an alias")
        certificate = self.sign(
            name,
            key,
            role,
            first=not known and ledger.whole and (role == "fog" or not ledger.service_key),
            days=days,
            starts_after=ledger.revoked_until(name),
            # Above the service's, so that a phone of that one's deposits again under this signer.
            generation=ledger.generation + bool(ledger.service_key) * (1 + (role == "relay")),
        )
        pem = certificate.public_bytes(_PEM)
        ledger.record(Identity.of(certificate), public, pem)
        return pem

    def _refuse_if_replaced(self) -> None:
        if not _holds(self.folder, self.identity.name):
            raise CertificateError(
                f"{self.folder} no longer holds {self.identity.name}; open it again"
            )

    @contextmanager
    def _open(self, *, new: bool = False) -> Iterator[Ledger]:
        self._refuse_if_replaced()
        with open_ledger(self.folder, self._signer, self._clock, new=new) as ledger:
            if ledger.upgraded:
                Seating(ledger).start()
            before = ledger.hubs_number
            yield ledger
            if ledger.hubs_number > before and (successor := self._successor(ledger)):
                with successor._open() as heir:
                    Seating(heir).keep_up_with(ledger.hubs)

    def _successor(self, ledger: Ledger) -> "Authority | None":
        """None too if it is no longer where it was made."""
        if (found := ledger.successor) is None or not _holds(self.folder / found[1], found[0]):
            return None
        _release_key(self.folder / found[1])  # its creation may have been cut short
        return Authority((self.folder / found[1]).resolve(), self._clock)

    def _open_successor(self, ledger: Ledger) -> AbstractContextManager[Ledger | None]:
        if (named := ledger.successor) is None:
            return nullcontext()
        if (successor := self._successor(ledger)) is None:
            where = (
                f"it is not in {(self.folder / named[1]).resolve()}"
                if named[1]
                else "the restored ledger does not know its folder"
            )
            raise CertificateError(
                f"nothing was revoked: {named[0]} is replacing this authority and must revoke too, "
                f"but {where}. Unless it was given up, revoke there from now on as well. "
                "Either way, go on here with --no-successor"
            )
        return successor._open()


def service_key_in(folder: Path) -> bytes | None:
    """Its public half, if the folder has one that can be read."""
    with suppress(OSError, CertificateError):
        return short_key(load_key((folder / SERVICE_KEY_FILE).read_bytes()).public_key())
    return None


def _key_waits(folder: Path) -> bool:
    return (folder / _WAITING_KEY_FILE).exists() and not os.path.lexists(folder / SIGNING_KEY_FILE)


def _release_key(folder: Path) -> None:
    if _key_waits(folder):
        with suppress(FileNotFoundError):  # another process was first
            (folder / _WAITING_KEY_FILE).rename(folder / SIGNING_KEY_FILE)
        sync_folder(folder)


def _remove(folder: Path) -> None:
    for file in (*_MADE, _UNFINISHED_FILE):
        (folder / file).unlink(missing_ok=True)


def _holds(folder: Path, name: str) -> bool:
    try:
        return read_identities((folder / AUTHORITY_FILE).read_bytes())[0].name == name
    except FileNotFoundError:
        return False


def _revoke_keys(
    ledger: Ledger, names: Sequence[str], keys: list[tuple[str, bytes]], keep_seat: bool
) -> None:
    """And retires their holders, with the `names` that are revoked already."""
    holders = [ledger.revoke_key(key, name) for name, key in keys]
    ledger.sign_anew()
    if not keep_seat:
        Seating(ledger).retire_revoked([*names, *filter(None, holders)])


def _revoke_in_both(
    ledger: Ledger, heir: Ledger, names: Sequence[str], keys: list[tuple[str, bytes]], keep: bool
) -> None:
    """Nodes go by the old authority's list until they stop trusting it, and then by the heir's.
    So each list must shut out whatever the heir has signed, or may have without its ledger."""
    keys = keys + [(n, key) for n in names for key in ledger.keys_of(n) + heir.keys_of(n)]
    of_heir = [(name, key) for name, key in keys if heir.knows_key(key) or not heir.whole]
    for _, key in of_heir:
        ledger.list_for_good(key, of_hubs=not heir.is_only_a_phone(key))
    for name in () if heir.whole and not heir.service_key else names:
        ledger.revoke_unknown_keys(name)
        heir.revoke_unknown_keys(name)
    _revoke_keys(ledger, names, keys, keep)
    heir.bar(ledger.marks())
    # If the heir is restored, it may sign what it has only barred.
    for _, key in set(keys).difference(of_heir):
        heir.list_for_good(key, of_hubs=not (ledger.knows_key(key) and ledger.is_only_a_phone(key)))
    for name in filter(ledger.is_banned, names):
        heir.revoke_name(name, ban=True)
    _revoke_keys(heir, names, of_heir, keep)
    ledger.carry(heir)


def read_request(pem: bytes) -> tuple[str, ec.EllipticCurvePublicKey]:
    with parsing("the signing request"):
        request = x509.load_pem_x509_csr(pem)
        key = check_public_key(request.public_key())
        if not request.is_signature_valid:
            raise InvalidSignature
        names = request.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
        return (str(names[0].value) if len(names) == 1 else ""), key


def _read_key(pem: bytes) -> tuple[str, ec.EllipticCurvePublicKey]:
    if b"CERTIFICATE REQUEST" in pem:
        return read_request(pem)
    with parsing("the request or certificate"):
        certificate = x509.load_pem_x509_certificate(pem)
        return common_name(certificate.subject), check_public_key(certificate.public_key())


def _lifetime_s(days: int) -> int:
    if not 1 <= days <= MAX_DAYS:
        raise CertificateError(f"a certificate lasts from 1 to {MAX_DAYS} days, not {days}")
    return days * DAY_S


def _draft(
    subject: x509.Name, issuer: str, key: ec.EllipticCurvePublicKey, now: float, expires_at: float
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(subject_of(issuer))
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(date_of(now - BACKDATE_S))
        .not_valid_after(date_of(expires_at))
    )


def _usage(*, authority: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not authority,
        key_cert_sign=authority,
        crl_sign=authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
