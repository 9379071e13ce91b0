#!/usr/bin/env python3
"""Remakes the counts by which a release build optimizes the guest kernel, in crates/guest/kernel-image/kernel.profdata.

It builds a kernel that counts its branches, and runs a mix of examples on it. That kernel has no C library to write its
counts with, so they are read from each member's memory file. It needs root, `llvm-profdata` and the examples' programs.
"""

import argparse
import hashlib
import io
import os
import re
import struct
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import REPOSITORY, Scratch, descendants, scratch_for

# ZooKeeper, RabbitMQ, NATS, Galera and Nomad are left out, so that they can show the gain on unseen systems.
MIX = [
    "benches/guests/busy-database",
    "examples/etcd/branches",
    "examples/kubernetes/control-planes --branch=power-loss",
    "examples/kubernetes/failover",
    "examples/kubernetes/helm",
    "examples/leases/leases",
    "examples/sentinel/sentinel",
    "examples/slurm/slurm",
    "examples/supervisor/supervisor",
]
PROFILE = REPOSITORY / "crates/guest/kernel-image/kernel.profdata"
KERNEL = REPOSITORY / "target/kernel/x86_64-unknown-linux-gnu/guest/lockstep-guest"
# The counters are the first of the kernel's statics, which follow the scheduler's stack at `layout::ARENA_OFFSET`.
COUNTERS_OFFSET = (1 << 24) + (256 << 10)
# Each episode's counts are scaled to this sum, so that a long one does not drown the others.
WEIGHT = 10**9
# LLVM's record of a function: its name's hash, its shape's hash, the distance to its counters, and their number.
FUNCTION = struct.Struct("<8sQq24xI12x")


def section(kernel: Path, name: str) -> tuple[int, bytes]:
    """Its address and its contents."""
    headers = subprocess.check_output(["readelf", "--sections", "--wide", kernel], text=True)
    address, offset, size = (int(field, 16) for field in re.findall(name + r" +\w+ +(\w+) (\w+) (\w+)", headers)[0])
    return address, kernel.read_bytes()[offset : offset + size]


def read_leb128(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte - 128 + (read_leb128(stream) << 7)


def function_names(packed: bytes) -> Iterator[bytes]:
    stream = io.BytesIO(packed)
    while stream.tell() < len(packed):
        plain_size, packed_size = read_leb128(stream), read_leb128(stream)
        names = zlib.decompress(stream.read(packed_size)) if packed_size else stream.read(plain_size)
        yield from names.split(b"\1")


def open_memory_files(pid: int, files: dict[int, int]) -> None:
    """Adds those that are new, by inode. Holding one keeps its counts after its member has gone."""
    with suppress(FileNotFoundError, ProcessLookupError):
        for process in [pid, *descendants(pid)]:
            with suppress(FileNotFoundError, ProcessLookupError):
                path = Path(f"/proc/{process}/fd/3")
                if "lockstep-member" in str(path.readlink()) and path.stat().st_ino not in files:
                    files[path.stat().st_ino] = os.open(path, os.O_RDONLY)


def count(scratch: Scratch, episode: str, counters: int) -> list[int]:
    files: dict[int, int] = {}
    path, *flags = episode.split()
    command = [scratch.binary, "run", f"{REPOSITORY}/{path}.toml", "--out", path, *flags]
    with subprocess.Popen(command, cwd=scratch.folder, env=scratch.env) as run:
        while run.poll() is None:
            open_memory_files(run.pid, files)
            time.sleep(0.05)
    if run.returncode != 0 or not files:
        sys.exit(f"{episode} gave no counts")
    members = [memoryview(os.pread(file, 8 * counters, COUNTERS_OFFSET)).cast("Q") for file in files.values()]
    for file in files.values():
        os.close(file)
    counts = [sum(column) for column in zip(*members, strict=True)]
    total = sum(counts)
    return [-(-each * WEIGHT // total) for each in counts]


def train(binary: Path, kernel: Path, jobs: int) -> str:
    """The counts, in LLVM's text format."""
    counters_at, counters = section(kernel, "__llvm_prf_cnts")
    with scratch_for(str(binary)) as scratch, ThreadPoolExecutor(jobs) as pool:
        runs = pool.map(lambda episode: count(scratch, episode, len(counters) // 8), MIX)
        counts = [sum(column) for column in zip(*runs, strict=True)]
    names = {hashlib.md5(name).digest()[:8]: name for name in function_names(section(kernel, "__llvm_prf_names")[1])}
    records_at, records = section(kernel, "__llvm_prf_data")
    lines: list[object] = [":ir"]
    for nth, (name, shape, distance, length) in enumerate(FUNCTION.iter_unpack(records)):
        first = (records_at + nth * FUNCTION.size + distance - counters_at) // 8
        lines += [names[name].decode(), shape, length, *counts[first : first + length], ""]
    return "\n".join(map(str, lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=4, help="episodes at once")
    jobs = parser.parse_args().jobs
    build = ["env", "LOCKSTEP_COUNT_BRANCHES=1", "cargo", "build", "--locked", "--package=lockstep"]
    subprocess.run(build, cwd=REPOSITORY, check=True)
    text = train(REPOSITORY / "target/debug/lockstep", KERNEL, jobs)
    # Functions that never ran are left out. They are then optimized as usual, and not as cold.
    subprocess.run(["llvm-profdata", "merge", "--sparse", "--output", PROFILE, "-"], input=text, text=True, check=True)


if __name__ == "__main__":
    main()
