"""Enrol a drill's first devices as a backend would. It is a program, to have a clock of its own."""

import sys
from pathlib import Path

from hivewise.links.authority import Authority, make_request, new_key


def role_of(name: str) -> str:
    return "fog" if name.startswith("fog") else "phone"


def enrol(folder: Path, names: list[str]) -> None:
    authority = Authority(folder / "ca")
    authority.list_hubs([name for name in names if role_of(name) == "fog"])
    for name in names:
        key, role, home = new_key(), role_of(name), folder / name / "credentials"
        home.mkdir(0o700, parents=True)
        files = {
            "device.key": key,
            "device.pem": authority.enrol(make_request(key, name), name=name, role=role),
            "authority.pem": authority.certificate,
            "revoked.pem": authority.revocations(role),
        }
        for file, content in files.items():
            (home / file).touch(0o600)
            (home / file).write_bytes(content)


if __name__ == "__main__":
    enrol(Path(sys.argv[1]), sys.argv[2:])
