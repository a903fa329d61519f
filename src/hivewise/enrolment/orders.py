"""What the authority has told the service, as the folder's files were when it was read."""

from pathlib import Path

import msgspec
from cryptography import x509

from hivewise.pki.bulletin import Bulletin, Signer
from hivewise.pki.delegation import DELEGATION_FILE, SERVICE_KEY_FILE, Delegation, Devices
from hivewise.pki.identity import (
    CertificateError,
    Identity,
    Listed,
    check_public_key,
    load_key,
    parsing,
)
from hivewise.pki.warrants import service_mark, short_key


class Orders:
    def __init__(self, folder: Path) -> None:
        self.key = load_key((folder / SERVICE_KEY_FILE).read_bytes())
        with parsing(str(path := folder / DELEGATION_FILE)):
            self.given = given = msgspec.msgpack.decode(path.read_bytes(), type=Delegation)
            self.root = x509.load_pem_x509_certificate(given.authority)
            given.phones.check(self.root, None)
        if given.phones.key != short_key(self.key.public_key()):
            raise CertificateError(f"{path} is for another {SERVICE_KEY_FILE}")
        with parsing(str(path)):
            sender = check_public_key(self.root.public_key())
            self.devices = Devices.opened(given.devices, self.key, sender)
        self.authority, self.own_mark = Identity.of(self.root), service_mark(given.phones.key)
        self.roots = {self.authority.name: self.root}
        bulletin = Bulletin.read(given.revoked, self.roots)
        self.hubs = bulletin.hubs
        self.marks = {mark for each in bulletin.lists for mark in each.serials}
        self.marks.update(map(int.from_bytes, given.barred))
        self.revoked = Listed(self.marks)
        self.signer = Signer(self.key, self.authority, given.phones)

    def is_behind(self, other: "Orders") -> bool:
        """By what it holds, since a restored authority may number a newer file lower."""
        own, others = (self.marks, self.hubs.number), (other.marks, other.hubs.number)
        has_less = own != others and own[0] <= others[0] and own[1] <= others[1]
        return has_less and self.given.number < other.given.number

    def is_void(self, device: Identity) -> bool:
        """Whether a revoked service signed it. Its key may come back with a new token."""
        return bool(device.service) and device.service in self.marks
