"""A node's own clock, disk and address, by way of machine.c, which `run` compiles."""
import ctypes
import mmap
import shutil
import sys
from pathlib import Path


class Knobs(ctypes.Structure):
    _fields_ = [(name, ctypes.c_long) for name in ("skew_s", "write_errno", "sync_errno", "sync_delay_ms")]


class Machine:
    def __init__(self, folder, name):
        self.address = f"127.1.{ord(name[0])}.{name[1:]}"
        path = folder / f"{name}.knobs"
        path.write_bytes(bytes(Knobs()))
        with open(path, "r+b") as file:
            self.knobs = Knobs.from_buffer(mmap.mmap(file.fileno(), 0))
        self.environment = {
            "LD_PRELOAD": str(Path(sys.prefix, "machine.so")),
            "AUDIT_KNOBS": str(path),
            "AUDIT_SYNCED": str(folder / "synced.txt"),
            "AUDIT_ADDRESS": self.address,
        }


def lose_unsynced(folder):
    """Does to the store of a dead cluster the worst that a loss of power may. Gives the number of files harmed."""
    synced, harmed = set((folder / "synced.txt").read_text().splitlines()), 0
    for path in sorted((folder / "store").rglob("*"), reverse=True):
        about = path.stat()
        if f"name {path.parent.stat().st_ino} {path.name}" not in synced:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        elif path.is_file() and f"contents {about.st_ino} {about.st_size} {about.st_mtime_ns}" not in synced:
            path.write_bytes(b"")
        else:
            continue
        harmed += 1
    return harmed
