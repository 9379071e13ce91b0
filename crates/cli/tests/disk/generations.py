"""Changes files at random whenever it is asked, and checks that every way of reading them agrees with a model.

It is asked through /run/ask, with a seed, and answers through /run/answer.
"""

import ctypes
import mmap
import os
import random
import shutil
import subprocess
from pathlib import Path

MOST_BYTES, PUNCH_HOLE = 1 << 20, 3
libc = ctypes.CDLL(None)


class File:
    def __init__(self, path: str) -> None:
        self.fd = os.open(path, os.O_RDWR | os.O_CREAT)
        self.model = bytearray(Path(path).read_bytes())
        self.resize(MOST_BYTES)
        self.shared = mmap.mmap(self.fd, 0)
        self.follower = mmap.mmap(self.fd, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
        self.snapshot = self.take_snapshot()

    def take_snapshot(self) -> tuple[mmap.mmap, bytes]:
        """A private mapping, with a store to each page so that none follows the file."""
        view, expected = mmap.mmap(self.fd, 0, mmap.MAP_PRIVATE), self.model.copy()
        for page in range(0, MOST_BYTES, mmap.PAGESIZE):
            view[page] = expected[page] = expected[page] ^ (0xFF if page // mmap.PAGESIZE % 2 else 0)
        return view, bytes(expected)

    def resize(self, size: int) -> None:
        os.ftruncate(self.fd, size)
        self.model = self.model[:size].ljust(size, b"\0")

    def change(self) -> None:
        length = random.choice([10, 5000, 200_000])
        start, data = random.randrange(MOST_BYTES - length), random.randbytes(length)
        action = random.choice(["write", "write", "store", "store elsewhere", "punch", "cut", "flush", "snapshot"])
        if action == "cut":
            self.snapshot[0].close()
            self.resize(MOST_BYTES - length)
            self.resize(MOST_BYTES)
        if action in ("cut", "snapshot"):
            self.snapshot = self.take_snapshot()
        elif action == "flush":
            os.fsync(self.fd)
        else:
            with mmap.mmap(self.fd, 0, mmap.MAP_PRIVATE) as untouched:
                self.put(action, start, bytes(length) if action == "punch" else data)
                assert untouched[:] == self.model, "an untouched private mapping is stale"

    def put(self, action: str, start: int, data: bytes) -> None:
        span = slice(start, start + len(data))
        self.model[span] = data
        if action == "write":
            os.pwrite(self.fd, data, start)
        elif action == "punch":
            assert libc.fallocate(self.fd, PUNCH_HOLE, ctypes.c_long(start), ctypes.c_long(len(data))) == 0
        elif action == "store":
            self.shared[span] = data
        elif os.fork():
            assert os.wait()[1] == 0
        else:
            self.shared[span] = data
            os._exit(0)

    def check(self) -> None:
        assert os.pread(self.fd, 2 * MOST_BYTES, 0) == self.model, "a read differs"
        assert self.shared[:] == self.model, "the shared mapping differs"
        assert self.follower[:] == self.model, "the read-only private mapping differs"
        assert self.snapshot[0][:] == self.snapshot[1], "the writable private mapping changed"


def start_from_disk() -> subprocess.Popen[bytes]:
    Path("/cat").unlink(missing_ok=True)
    shutil.copy("/bin/cat", "/cat")
    return subprocess.Popen(["/cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


files = [File(path) for path in ("/first", "/second", "/dev/shm/third", "/usr/bin/tac")]
program = start_from_disk()
for name in ("/run/ask", "/run/answer"):
    os.mkfifo(name)
print("ready", flush=True)
while True:
    seed = Path("/run/ask").read_text().strip()
    random.seed(seed)
    # Something of each generation stays, so that no layer falls out of use by itself.
    Path(f"/kept{seed}").write_bytes(seed.encode() * 300_000)
    for file in files:
        file.check()
        for _ in range(4):
            file.change()
        file.check()
    assert all(path.read_bytes() == path.name[4:].encode() * 300_000 for path in Path("/").glob("kept*"))
    assert program.communicate(b"alive")[0] == b"alive"
    program = start_from_disk()
    Path("/run/answer").write_text("right\n")
