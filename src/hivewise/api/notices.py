"""What an app can tell its node about the phone, which silence would show only later."""

import msgspec

from hivewise.routing.interface import Event


class Notice(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    event: Event
