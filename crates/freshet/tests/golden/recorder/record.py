"""Records the killed stores of a release: `record.py BINARY PREFIX [STORE ...]`. See ../README.md."""

import sys
import tempfile
from pathlib import Path

import depot
import harbor
import midway
import outdated
import sources
import unfinished
from recording import Recording

STORES = {store.__name__: store.record for store in (depot, harbor, midway, outdated, sources, unfinished)}


def main(binary: str, prefix: str, *names: str) -> None:
    for name in names or STORES:
        with tempfile.TemporaryDirectory(prefix="golden-") as folder:
            # PostgreSQL may run as another user.
            Path(folder).chmod(0o755)
            recording = Recording(str(Path(binary).resolve()), Path(folder))
            try:
                STORES[name](recording, str(Path(prefix).resolve()))
            finally:
                recording.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
