"""A folder on a file system of its own, whose unsynced writes can be lost. It needs root."""

import shutil
import subprocess
from pathlib import Path


def _run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True)


def _mount(home: Path) -> None:
    """The journal is written only when a program asks for that."""
    _run("mount", "-o", "loop,commit=600,noauto_da_alloc", home.with_suffix(".img"), home)


def move_onto_image(home: Path) -> None:
    files = home.rename(home.with_suffix(".files"))
    _run("truncate", "--size=256M", home.with_suffix(".img"))
    _run("mkfs.ext4", "-q", "-d", files, home.with_suffix(".img"))
    shutil.rmtree(files)
    home.mkdir()
    _mount(home)


def sync(home: Path) -> None:
    _run("sync", "--file-system", home)


def lose_power(home: Path) -> None:
    """The image has only what had reached the disk. Unmounting would add the rest."""
    image, left = home.with_suffix(".img"), home.with_suffix(".left")
    log = (home / "restarts.log").read_bytes()
    _run("cp", "--sparse=always", image, left)
    unmount(home)
    left.replace(image)
    _mount(home)
    (home / "restarts.log").write_bytes(log)


def unmount(home: Path) -> None:
    _run("umount", home)
