"""Which phones' keys are shut out, and the signed lists that tell the hubs.

The authority revokes a name, and keepers match keys. Only the register joins the two.

| A key that                                  | is retired                        |
| ------------------------------------------- | --------------------------------- |
| the authority has revoked, by any mark      | for good                          |
| a later key of its name has replaced        | until its deposits have lapsed    |
| the same, if the authority itself signed it | for good, since that may renew it |

None of this depends on the order in which a copy hears of keys and revocations, so copies, and one
service and the next, need only pass on what they sign.
"""

import random
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache
from typing import Final

import msgspec

from hivewise.enrolment.orders import Orders
from hivewise.enrolment.register import KEYS_PAGE, Batch, Phone, Register
from hivewise.pki.bulletin import FOR_GOOD, LIST_ENTRIES, RevocationList
from hivewise.pki.delegation import MARK_BYTES
from hivewise.pki.identity import (
    CertificateError,
    Identity,
    Listed,
    key_mark,
    pseudonym_of,
    read_identities,
)
from hivewise.pki.ledger import key_listed_until
from hivewise.pki.warrants import whole_key

_FOLLOWED: Final = "followed marks"
_CACHED_LISTS: Final = 8192


class Retiring:
    """The caller must commit the register."""

    def __init__(
        self, orders: Orders, register: Register, clock: Callable[[], float] = time.time
    ) -> None:
        self._orders, self._register, self._clock = orders, register, clock
        self._signed = lru_cache(_CACHED_LISTS)(self._sign)
        self._unsaved: list[bytes] = []

    def is_revoked(self, device: Identity) -> bool:
        """By the authority, and not only along with its service."""
        if self._is_the_authoritys(device.name, device.alias_key):
            device = device._replace(after=self.after(device.name), pseudonym=b"")
        return any(mark in self._orders.revoked for mark in device.own_marks)

    def after(self, name: str) -> int:
        """For the certificate of a key that is in force now."""
        return self._orders.revoked.revoked_until(name) + 1

    def is_shut_out(self, phone: Phone) -> bool:
        is_retired, device = self._register.retirement(key_mark(phone.key)), phone.identity
        return bool(is_retired) or self.is_revoked(device) or self._orders.is_void(device)

    def warnings(self) -> list[str]:
        names = dict.fromkeys(self._orders.devices.unchecked)
        unknown = " ".join(name for name in names if not self._register.named(name))
        return [f"these names were revoked, but no phone here has them: {unknown}"] * bool(unknown)

    # Retiring

    def settle(self, name: str) -> None:
        self._retire(self._overdue(name))

    def replace_the_authoritys(self, name: str, key: bytes) -> None:
        """A token's new key replaces even one that has never called."""
        others = [each for each in self._enrolled_by_hand(name) if each != key]
        self._retire({key_mark(each): FOR_GOOD for each in others})

    def _enrolled_by_hand(self, name: str) -> list[bytes]:
        devices = self._orders.devices
        return [keys[name] for keys in (devices.inherited, devices.phones) if name in keys]

    def retires(self, phone: Identity, earlier_certificate: bytes) -> bool:
        """If that shows the key to be revoked. It can only count against its bearer."""
        with suppress(CertificateError):
            held = read_identities(earlier_certificate)[0]
            is_its_own = (held.name, held.alias_key) == (phone.name, phone.alias_key)
            if is_its_own and self.is_revoked(held):
                self._retire({key_mark(held.alias_key): FOR_GOOD})
                return True
        return False

    def follow_orders(self) -> None:
        """Until `saved` is called, hubs are told from memory, so a full disk holds nothing up."""
        orders, register = self._orders, self._register
        noted = register.noted(_FOLLOWED)
        followed = set(map(int.from_bytes, _decode(noted))) if noted else set[int]()
        revoked = [each for mark in orders.marks - followed for each in register.marked(mark)]
        boxes = filter(None, map(register.with_key, orders.devices.boxes))
        names = {each.name for each in [*revoked, *boxes]}.union(orders.given.hubs)
        names.update(() if noted else register.names_with_several_keys())
        overdue = {mark: until for name in names for mark, until in self._overdue(name).items()}
        before = Listed(followed)
        for each in revoked if noted else ():
            if self._came_before(each, before):
                overdue[key_mark(each.key)] = FOR_GOOD
        lasting = [(mark, self._clock()) for mark in overdue if overdue[mark] == FOR_GOOD]
        self._unsaved = orders.signer.series(False, FOR_GOOD, lasting)
        self._retire(overdue)
        packed = [mark.to_bytes(MARK_BYTES) for mark in sorted(orders.marks | followed)]
        register.note(_FOLLOWED, msgspec.msgpack.encode(packed))

    def _came_before(self, phone: Phone, followed: Listed) -> bool:
        """A certificate of 0.7.0's has no pseudonym. It is judged by the one that it would have had
        until now, since its date may be wrong."""
        device, secret = phone.identity, self._orders.devices.name_secret
        pseudonym = pseudonym_of(secret, phone.name, followed.revoked_until(phone.name) + 1)
        is_undated = device.service and not device.after
        is_spared = self._is_the_authoritys(phone.name, phone.key)
        return bool(is_undated) and not is_spared and key_mark(pseudonym) in self._orders.marks

    def saved(self) -> None:
        self._unsaved = []

    def adopt(self, orphans: list[bytes]) -> None:
        """What was retired for good, by an earlier service or in a register that is lost."""
        signers = self._orders.given.phones.key, *self._orders.given.earlier
        for der in orphans:
            with suppress(CertificateError):
                signed = RevocationList.parse(der)
                key = signed.warrant.key if signed.warrant and signed.until == FOR_GOOD else b""
                if key in signers and signed.is_signed_by(whole_key(key)):
                    self._retire({m: FOR_GOOD for m in signed.serials if 0 < m < 1 << 128})

    def _overdue(self, name: str) -> dict[int, float]:
        """The marks of this name's keys that are to be retired, and until when."""
        orders, found = self._orders, dict[int, float]()
        phones = [(each, each.identity) for each in self._register.named(name)]
        rivals = [each for each, device in phones if not orders.is_void(device)]
        # A void key displaces none of this authority's, since a thief may have enrolled it.
        is_inherited = all(each.identity.issuer != orders.authority.name for each in rivals)
        latest = max(
            [each for each, _ in phones] if is_inherited else rivals, key=rank, default=None
        )
        is_a_hubs_name = orders.given.hubs.get(name) and orders.devices.hubs
        holder = None if is_a_hubs_name else latest
        for each, device in phones:
            is_replaced = each in rivals and each != holder and each.key not in orders.devices.hubs
            is_by_hand = not device.service or each.key in self._enrolled_by_hand(name)
            if self.is_revoked(device) or (is_replaced and is_by_hand):
                found[key_mark(each.key)] = FOR_GOOD
            elif is_replaced or each.key in orders.devices.boxes:  # which has left its aliases
                found[key_mark(each.key)] = key_listed_until(device)
        return {mark: until for mark, until in found.items() if self._lacks(mark, until)}

    def _is_the_authoritys(self, name: str, key: bytes) -> bool:
        return self._orders.devices.phones.get(name) == key

    def _lacks(self, mark: int, until: float) -> bool:
        return (batch := self._register.retirement(mark)) is None or batch.until < until

    def _retire(self, marks: dict[int, float]) -> None:
        for mark, until in marks.items():
            if self._lacks(mark, until):
                self._register.retire(mark, until, self._clock())

    # Telling

    def lists_of(self, name: str) -> list[bytes]:
        """Those that retire this name's earlier keys, for the phone to take to its hubs."""
        keys = [each.key for each in sorted(self._register.named(name), key=lambda p: p.id)]
        keys += self._enrolled_by_hand(name)
        batches = (self._register.retirement(key_mark(key)) for key in keys[-LIST_ENTRIES:])
        return self._lists(each for each in batches if each and each.until > self._clock())

    def lists_after(self, read_to: int) -> tuple[list[bytes], int, bool]:
        """For a hub. With how far it has then read, and whether there are more."""
        rows = self._register.retired_after(read_to, self._clock())
        unsaved = random.sample(self._unsaved, min(len(self._unsaved), KEYS_PAGE // LIST_ENTRIES))
        lists = self._lists(batch for _, batch in rows) + unsaved
        return lists, rows[-1][0] if rows else read_to, len(rows) == KEYS_PAGE

    def _lists(self, batches: Iterable[Batch]) -> list[bytes]:
        entries = self._register.entries
        return [self._signed(each.until, tuple(entries(each))) for each in dict.fromkeys(batches)]

    def _sign(self, until: float, entries: tuple[tuple[int, float], ...]) -> bytes:
        return self._orders.signer.series(False, until, list(entries))[0]


def rank(phone: Phone) -> tuple[float, float, bytes]:
    """Of a name's keys, the one with the latest token holds."""
    return phone.identity.valid_from, phone.enrolled_at, phone.key


def _decode(packed: bytes) -> list[bytes]:
    return msgspec.msgpack.decode(packed, type=list[bytes])
