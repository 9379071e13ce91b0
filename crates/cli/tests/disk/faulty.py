"""Checks what programs see of a disk that is full or failing, and what such a disk has after a power loss."""

import errno
import mmap
import os
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path


def fault(line: str) -> None:
    Path("/run/lockstep/fault").write_text(line + "\n")


def error_of(call: Callable[[], object]) -> str | None:
    try:
        call()
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    return None


def holding(name: str, data: bytes) -> int:
    fd = os.open(name, os.O_RDWR | os.O_CREAT | os.O_DSYNC)
    os.write(fd, data)
    return os.open(name, os.O_RDWR)


if Path("flushed").exists():
    assert [Path(name).read_bytes() for name in ("flushed", "retried", "idle")] == [b"old", b"NEW", b"old"]
    sys.exit()

flushed, retried, evicted, idle = (holding(name, b"old") for name in ("flushed", "retried", "evicted", "idle"))
bystander = os.open("flushed", os.O_RDONLY)

fault('disk = { member = "m", full = true }')
assert os.statvfs("/").f_bavail == 0
assert error_of(lambda: os.pwrite(flushed, b"more", 4096)) == error_of(lambda: os.mkdir("folder")) == "ENOSPC"
assert error_of(lambda: Path("/run/file").write_text("in memory")) is None
for fd in (flushed, retried, evicted, idle):
    os.pwrite(fd, b"new", 0)

fault('disk = { member = "m", fail = 1.0 }')
assert error_of(lambda: os.pwrite(flushed, b"bad", 0)) == "EIO"
assert {error_of(partial(os.fsync, fd)) for fd in (flushed, retried, evicted)} == {"EIO"}
time.sleep(40)

fault('disk = { member = "m", fail = 0.0 }')
# The failed pages count as clean: a second flush succeeds, and writes nothing.
assert error_of(lambda: os.fsync(flushed)) is None and os.pread(flushed, 9, 0) == b"new"
assert [error_of(lambda: os.fsync(bystander)) for _ in range(2)] == ["EIO", None]
assert error_of(lambda: os.fsync(os.open("idle", os.O_RDONLY))) == "EIO", "nobody heard of the failed write-back"
os.posix_fadvise(evicted, 0, 0, os.POSIX_FADV_DONTNEED)
assert os.pread(evicted, 9, 0) == b"old"
os.pwrite(retried, b"NEW", 0)
os.fsync(retried)

fault('disk = { member = "m", fail = 0.25 }')
assert 150 < sum(error_of(lambda: os.write(evicted, b"x")) == "EIO" for _ in range(1000)) < 350
fault('disk = { member = "m", fail = 0.0 }')

direct, sectors = os.open("direct", os.O_RDWR | os.O_CREAT | os.O_DIRECT), memoryview(mmap.mmap(-1, 4096))
assert os.pwrite(direct, sectors[:1024], 512) == 1024
for data, offset in ((sectors[:100], 0), (sectors[:512], 100), (sectors[100:612], 0)):
    assert error_of(partial(os.pwrite, direct, data, offset)) == "EINVAL"
    assert error_of(partial(os.preadv, direct, [data], offset)) == "EINVAL"
fault('restart = "m", lose_unsynced = false')
sys.exit("the power did not fail")
