"""`hivewise node`."""

import sys
from pathlib import Path

from hivewise.api.errors import HivewiseError
from hivewise.cli.local import announce
from hivewise.files.table import FileError
from hivewise.node.config import load_config
from hivewise.node.runtime.assembly import run
from hivewise.node.store.sqlite.database import StoreError
from hivewise.pki.certs import CertificateError


def run_node(path: str | Path) -> None:
    try:
        config = load_config(path)
        with announce(Path(path)):
            run(config)
    except (HivewiseError, CertificateError, FileError, StoreError) as error:
        sys.exit(f"error: {error}")
