"""Real wires joined by an imaginary network, in virtual time."""

import re
import time
from math import inf

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from typer.testing import CliRunner

from hivewise.cli.ca import app
from hivewise.links.agenda import Agenda
from hivewise.links.handshake import MAGIC
from hivewise.links.secure import SecureWire
from hivewise.links.tickets import Tickets
from hivewise.pki.bulletin import RevocationList
from hivewise.pki.certs import Credentials
from hivewise.pki.keys import make_request, new_key
from hivewise.pki.revocations import KnownRevocations

ONE_WAY_S = 0.03


def is_kind(packet, kind):
    return packet.startswith(MAGIC) and packet[3:4] == bytes([kind])


def blocks_of(pem):
    return re.findall(rb"-----BEGIN.*?END [A-Z0-9 ]+-----\n", pem, re.S)


def signed_lists(pem):
    lists = (x509.load_pem_x509_crl(block) for block in blocks_of(pem) if b"X509 CRL" in block)
    return [RevocationList.parse(each.public_bytes(Encoding.DER)) for each in lists]


class Device:
    """A key and its certificate, which by default lets it answer calls."""

    def __init__(self, authority, name, **options):
        self.authority = authority
        self.key = new_key()
        self.request = make_request(self.key, name)
        self.certificate = authority.enrol(self.request, **{"role": "relay"} | options)

    def credentials(self, *trusted, revoked=None):
        roots = b"".join(each.certificate for each in trusted or [self.authority])
        return Credentials.from_pem(self.key, self.certificate, roots, revoked)


def ca(line, status=0):
    result = CliRunner().invoke(app, line.split(), catch_exceptions=False)
    assert result.exit_code == status, result.output
    return result.output


def boxes(authority, names):
    return [Device(authority, name, role="fog") for name in names.split()]


class Inbox:
    def __init__(self):
        self.payloads = []
        self.losses = 0

    def receive(self, payload):
        self.payloads.append(payload)

    def lost(self):
        self.losses += 1


class Node:
    def __init__(self, network, credentials, address, **options):
        self.network, self.address = network, address
        self.sessions, self.inboxes, self.failed, self.nudges = [], [], [], []
        self.words = []
        self.greeting = None
        self.unix_s = time.time()
        self.wire = SecureWire(
            credentials, network.agenda, self._send, lambda: self.unix_s, **options
        )
        self.wire.listener = self

    def _send(self, packet, address):
        self.network.carry(packet, self.address, address)

    def opened(self, session):
        session.receiver = Inbox()
        self.sessions.append(session)
        self.inboxes.append(session.receiver)
        if self.greeting is not None:
            session.send(self.greeting)

    def dial_failed(self, address):
        self.failed.append(address)

    def nudged(self, address, token):
        self.nudges.append((address, token))

    def told(self, address, token, sealed):
        self.words.append((token, sealed))

    def wants(self, question):
        return True


class Network:
    def __init__(self):
        self.agenda = Agenda(1000.0)
        self.nodes = {}
        self.sent = []
        """(packet, source, destination) of all that was sent, lost or not."""
        self.delays = lambda packet: [ONE_WAY_S]
        """One delay for each copy of a packet that arrives."""

    def add(self, credentials, address=None, **options):
        address = address or ("127.0.0.1", 1 + len(self.nodes))
        node = self.nodes[address] = Node(self, credentials, address, **options)
        return node

    def restart(self, node, credentials=None):
        """A new node at its address, with what the old one would have saved."""
        credentials = credentials or node.wire.credentials
        tickets = Tickets(credentials.identity, lambda: reborn.unix_s, node.wire.tickets.save())
        lists = KnownRevocations(credentials, time.time, node.wire.revocations.save())
        reborn = node
        reborn = self.add(credentials, node.address, tickets=tickets, revocations=lists)
        return reborn

    def kinds(self):
        """Of the handshake packets sent."""
        return [packet[3] for packet, _, _ in self.sent if packet.startswith(MAGIC)]

    def move(self, node, address):
        self.nodes[address] = self.nodes.pop(node.address)
        node.address = address

    def carry(self, packet, source, destination):
        self.sent.append((packet, source, destination))

        def arrive():
            if destination in self.nodes:
                self.nodes[destination].wire.receive(packet, source)

        for delay_s in self.delays(packet):
            self.agenda.at(self.agenda.now + delay_s, arrive)

    def run(self, seconds):
        end = self.agenda.now + seconds
        while (due := self.agenda.due()) <= end and due < inf:
            self.agenda.run(due)
        self.agenda.run(end)

    def link(self, dialler, answerer):
        dialler.wire.dial(answerer.address)
        self.run(0.2)
        return dialler.sessions[-1], answerer.sessions[-1]

    def shake_hands(self, dialler, answerer):
        """Link without resuming."""
        dialler.wire.tickets.drop(answerer.address)
        return self.link(dialler, answerer)
