"""Crosses the ways to a file with faults of the whole disk and of a path. Its argument names a check."""

import mmap
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from itertools import product
from pathlib import Path

PAGE, LARGE = 4096, 1 << 20
STORED = "/vol/upper"
# Each shows the same files: as they are, by a bind mount, through an overlay, and by hard links.
DOORS = [STORED, "/bound", "/overlay", "/links"]
SCOPES = ["", ', path = "/vol"']
Way = Callable[[int, int], object]


def fault(line: str) -> None:
    Path("/run/lockstep/fault").write_text(line + "\n")


def disk(keys: str) -> None:
    fault(f'disk = {{ member = "m"{keys} }}')


def lose_power() -> None:
    fault('restart = "m", lose_unsynced = true')
    time.sleep(999)


def shell(script: str) -> None:
    subprocess.run(script, shell=True, check=True)


def source() -> int:
    return os.open("/new", os.O_RDONLY)


def write(file: int, size: int) -> None:
    os.write(file, b"n" * size)


def sendfile(file: int, size: int) -> None:
    os.sendfile(file, source(), 0, size)


def copy_range(file: int, size: int) -> None:
    try:
        os.copy_file_range(source(), file, size)
    except OSError as error:
        # An overlay is another device.
        if error.errno != 18:
            raise
        sendfile(file, size)


def splice(file: int, size: int) -> None:
    out, into = os.pipe()
    for _ in range(size // PAGE):
        os.splice(out, file, os.write(into, b"n" * PAGE))


def store(file: int, size: int) -> None:
    mmap.mmap(file, size)[:] = b"n" * size


def read_into_mapping(file: int, size: int) -> None:
    os.readv(source(), [mmap.mmap(file, size)])


def read(file: int, size: int) -> None:
    os.pread(file, size, 0)


def send_file(file: int, size: int) -> None:
    os.sendfile(os.open("/dev/null", os.O_WRONLY), file, 0, size)


def load(file: int, size: int) -> None:
    mmap.mmap(file, size).read()


def send_mapping(file: int, size: int) -> None:
    near, _far = socket.socketpair()
    near.send(mmap.mmap(file, size))


def write_mapping(file: int, size: int) -> None:
    os.write(os.memfd_create("copy"), mmap.mmap(file, size))


WRITES: list[Way] = [write, sendfile, copy_range, splice, store, read_into_mapping]
READS: list[Way] = [read, send_file, load, send_mapping, write_mapping]


def make(name: str, door: str = STORED, size: int = PAGE, *, is_hole: bool = False) -> int:
    """A file that is safe, and open through a door."""
    with Path(STORED, name).open("wb") as file:
        file.truncate(size) if is_hole else file.write(b"o" * size)
    if door == "/links":
        os.link(f"{STORED}/{name}", f"/links/{name}")
    os.sync()
    return os.open(f"{door}/{name}", os.O_RDWR)


def contents(name: str) -> str:
    return "".join(sorted(set(Path(STORED, name).read_text())))


def start(work: Callable[..., object], *arguments: object) -> int:
    if child := os.fork():
        return child
    try:
        work(*arguments)
    except OSError:
        os._exit(7)
    os._exit(0)


def is_refused(work: Callable[..., object], *arguments: object) -> bool:
    code = os.waitstatus_to_exitcode(os.waitpid(start(work, *arguments), 0)[1])
    assert code in (0, 7, -signal.SIGBUS), code
    return code != 0


def is_running(child: int) -> bool:
    return os.waitpid(child, os.WNOHANG)[0] == 0


def full() -> None:
    for nth, (way, door, scope) in enumerate(product(WRITES, DOORS, SCOPES)):
        hole, data = make(f"hole{nth}", door, is_hole=True), make(f"data{nth}", door)
        disk(scope + ", full = true")
        seen = is_refused(way, hole, PAGE), os.fstat(hole).st_blocks, is_refused(way, data, PAGE)
        assert seen == (True, 0, False), (way, door, scope, seen)
        assert is_refused(os.open, "/overlay/lower", os.O_WRONLY), scope
        disk(scope)


def failing_reads() -> None:
    for nth, (way, door, scope) in enumerate(product(READS, DOORS, SCOPES)):
        cold, warm = make(f"cold{nth}", door), make(f"warm{nth}", door)
        for file in cold, warm:
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        way(warm, PAGE)
        disk(scope + ", fail_reads = 1.0")
        seen = is_refused(way, cold, PAGE), is_refused(way, warm, PAGE)
        assert seen == (True, False), (way, door, scope, seen)
        disk(scope)


def layers() -> None:
    """What is read through an overlay meets the faults of the layer that has it."""
    files = {"lower": os.open("/overlay/lower", os.O_RDONLY), "upper": make("upper", "/overlay")}
    for path, layer in ("/lower", "lower"), ("/lower/lower", "lower"), ("/vol", "upper"), (f"{STORED}/upper", "upper"):
        for file in files.values():
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        disk(f', path = "{path}", fail_reads = 1.0')
        assert [name for name, file in files.items() if is_refused(read, file, 1)] == [layer], path
        disk(f', path = "{path}"')


def late_writes() -> None:
    """A flush covers what came before it, and nothing that comes while it waits."""
    cases = list(enumerate(product([', flush = "1h"', ", stall = true"], SCOPES, WRITES, DOORS)))
    # A path's stall holds most writes themselves.
    cases = [(nth, case) for nth, case in cases if case[:2] != (", stall = true", SCOPES[1]) or case[2] is store]
    if IS_SECOND_BOOT:
        assert not (wrong := [case for nth, case in cases if contents(f"log{nth}") != "e"]), wrong
        return
    files = [make(f"log{nth}", door) for nth, (_, _, _, door) in cases]
    for file, (_, (keys, scope, way, _)) in zip(files, cases, strict=True):
        os.pwrite(file, b"e" * PAGE, 0)
        disk(scope + keys)
        (flusher := threading.Thread(target=os.fsync, args=[file])).start()
        time.sleep(0.005)
        way(file, PAGE)
        assert flusher.is_alive()
        disk(scope)
        flusher.join()
    lose_power()


def late_failure() -> None:
    """A stalled flush that then fails loses its pages, but for those that a later flush has too."""
    if IS_SECOND_BOOT:
        assert Path(STORED, "log").read_text()[::PAGE] == "onn"
        return
    file = make("log", size=3 * PAGE)
    os.link(f"{STORED}/log", "/links/log")
    os.pwrite(file, b"e" * 2 * PAGE, 0)
    disk(", stall = true")
    first = start(os.fsync, file)
    time.sleep(1)
    os.pwrite(file, b"n" * 2 * PAGE, PAGE)
    disk(', path = "/links", stall = true')
    second = start(os.fsync, os.open("/links/log", os.O_RDWR))
    time.sleep(1)
    disk(", fail = 1.0")
    assert os.waitpid(first, 0)[1] != 0
    disk("")
    disk(', path = "/links"')
    os.waitpid(second, 0)
    lose_power()


def cut_while_flushing(file: int) -> None:
    os.pwrite(file, b"n", 0)
    threading.Thread(target=os.fsync, args=[file]).start()
    time.sleep(0.1)
    os.ftruncate(file, 2 * PAGE)


def fill_journal() -> None:
    for _ in range(17_000):
        Path("/named").chmod(0o600)


def stall() -> None:
    """Whatever needs a stalled disk waits, and nothing becomes safe."""
    if IS_SECOND_BOOT:
        disk("")
        assert {contents(path.name) for path in Path(STORED).iterdir()} == {"o"}
        assert not Path("/named").exists()
        return
    cases = [partial(way, make(f"big{nth}", size=LARGE), LARGE) for nth, way in enumerate(WRITES)]
    witness, flushed, moved = make("witness"), make("flushed"), make("moved")
    make("replaced")
    Path("/proc/sys/vm/dirty_bytes").write_text(str(LARGE // 4))
    disk(", stall = true")
    Path("/named").touch()
    write(witness, PAGE)
    write(moved, 2 * PAGE)
    Path(STORED, "moved").rename(f"{STORED}/replaced")
    shell("mkdir /u /w; unshare -m mount -t overlay -o lowerdir=/lower,upperdir=/u,workdir=/w overlay /mnt")
    others: list[Callable[[], object]] = [
        partial(cut_while_flushing, flushed),
        partial(os.open, "/overlay/lower", os.O_WRONLY),
        fill_journal,
    ]
    others += cases
    for work in others:
        child = start(work)
        time.sleep(5)
        assert is_running(child), work
    lose_power()


def stores_after_pressure() -> None:
    """Pages that were written back early to make room do not stay open to stores that nothing sees."""
    if IS_SECOND_BOOT:
        assert (contents("small"), contents("large")) == ("e", "e")
        return
    small, large = (mmap.mmap(make(name, size=size), size) for name, size in [("small", PAGE), ("large", LARGE // 2)])
    Path("/proc/sys/vm/dirty_bytes").write_text(str(LARGE))
    for mapping, seconds in (large, 2), (small, 0):
        mapping[:] = b"e" * len(mapping)
        Path("/filler").write_bytes(bytes(4 * LARGE))
        time.sleep(seconds)
    for mapping in large, small:
        mapping[:] = b"n" * len(mapping)
    lose_power()


def large_removals() -> None:
    """To remove or cut more than a fifth of the memory commits nothing."""
    if IS_SECOND_BOOT:
        assert [Path(STORED, name).read_bytes() == b"o" * 20 * LARGE for name in ("removed", "cut")] == [True, True]
        assert not Path("/named").exists()
        return
    os.close(make("removed", size=20 * LARGE))
    cut = make("cut", size=20 * LARGE)
    Path("/named").touch()
    Path(STORED, "removed").unlink()
    os.ftruncate(cut, 100)
    Path("/later").touch()
    lose_power()


IS_SECOND_BOOT = Path("/new").exists()
if not IS_SECOND_BOOT:
    Path("/new").write_bytes(b"n" * LARGE)
    shell(f"""set -e; mkdir -p {" ".join(DOORS)} /vol/work /lower; echo data > /lower/lower
        mount --bind {STORED} /bound
        mount -t overlay -o lowerdir=/lower,upperdir={STORED},workdir=/vol/work overlay /overlay; sync""")
globals()[sys.argv[1]]()
