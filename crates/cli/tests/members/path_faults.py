"""Asks for faults of one folder, and checks what calls see there and beside it."""

import errno
import mmap
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

PAGE = mmap.mmap(-1, 4096)


def disk(keys: str, path: str = "/wal") -> None:
    Path("/run/lockstep/fault").write_text(f'disk = {{ member = "db", path = "{path}"{keys} }}\n')


def outcome(call: Callable[[str], object], folder: str) -> tuple[int | None, int]:
    """The error, and the whole seconds that it took."""
    began, number = time.monotonic(), None
    try:
        call(folder)
    except OSError as error:
        number = error.errno
    return number, round(time.monotonic() - began)


def check(call: Callable[[str], object], number: int | None = None, seconds: int = 0) -> None:
    seen = [outcome(call, folder) for folder in ("/wal", "/bound", "/other")]
    assert seen == [(number, seconds), (number, seconds), (None, 0)], (call, seen)


def append(folder: str) -> None:
    os.write(files[folder], bytes(4096))


def overwrite(folder: str) -> None:
    os.pwrite(os.open(f"{folder}/log", os.O_WRONLY), b"x", 0)


def flush(folder: str) -> None:
    os.fsync(files[folder])


def read(folder: str) -> None:
    os.pread(files[folder], 1, 0)


def read_directly(folder: str) -> None:
    os.readv(os.open(f"{folder}/log", os.O_DIRECT), [PAGE])


def make_folder(folder: str) -> None:
    os.mkdir(f"{folder}/{time.monotonic_ns()}")


subprocess.run("mkdir /wal /bound /other && mount --bind /wal /bound", shell=True, check=True)
files = {
    folder: os.open(f"{folder}/log", os.O_CREAT | os.O_RDWR | os.O_APPEND) for folder in ("/wal", "/bound", "/other")
}
check(append)
disk(', flush = "2s"')
check(flush, seconds=2)
disk(", full = true")
for needs_room in (append, make_folder):
    check(needs_room, errno.ENOSPC)
check(overwrite)
assert os.statvfs("/wal").f_bavail == 0 < os.statvfs("/other").f_bavail
disk(", fail = 1.0")
check(append, errno.EIO)
check(flush, errno.EIO)
disk(', read = "1s", fail_reads = 1.0')
check(read)
check(read_directly, errno.EIO, seconds=1)
disk(", read_only = true")
for change in (overwrite, make_folder, flush):
    check(change, errno.EROFS)
check(append)
check(read)
disk(", stall = true")
disk(', flush = "1s"', "/other")
threading.Timer(7, disk, [""]).start()
assert [outcome(flush, folder) for folder in ("/other", "/wal")] == [(None, 1), (None, 6)]
disk("", "/other")
for any_call in (append, overwrite, make_folder, flush, read_directly):
    check(any_call)
