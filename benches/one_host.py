#!/usr/bin/env python3
"""Measures what a cluster costs on one core. Run it on a quiet machine.

load      etcd under 1,000 requests a second: in jump mode, in off mode, and on plain Linux
boot      the time to boot 8 members that exit at once
memory    a guest's memory beyond its program's own
month     the agent's memory and disk over a simulated month of warps
"""

import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Scratch, descendants, flags, member, memory_kib, scratch_for, use_one_core

LOAD = ["30", "1000"]


def core_busy_seconds() -> float:
    (core,) = os.sched_getaffinity(0)
    line = next(line for line in Path("/proc/stat").read_text().splitlines() if line.startswith(f"cpu{core} "))
    idle, waiting = map(int, line.split()[4:6])
    return time.monotonic() - (idle + waiting) / os.sysconf("SC_CLK_TCK")


@contextmanager
def timed(label: str) -> Iterator[None]:
    began, busy = time.monotonic(), core_busy_seconds()
    yield
    print(f"{label}: {time.monotonic() - began:.1f} s, {core_busy_seconds() - busy:.1f} s of CPU", flush=True)


def etcd(index: int, peers: list[str], clients: list[str]) -> list[str]:
    cluster = ",".join(f"m{nth}=http://{peer}" for nth, peer in enumerate(peers))
    urls = {
        "listen-peer": peers,
        "initial-advertise-peer": peers,
        "listen-client": clients,
        "advertise-client": clients,
    }
    settings = [f"--{flag}-urls=http://{addresses[index]}" for flag, addresses in urls.items()]
    return ["etcd", f"--name=m{index}", f"--initial-cluster={cluster}", *settings]


def load(scratch: Scratch) -> None:
    program = scratch.compile("load.go")
    for count in (3, 7):
        peers, clients = ([f"10.0.0.{index + 1}:{port}" for index in range(count)] for port in (2380, 2379))
        episode = "".join(member(f"etcd{index}", etcd(index, peers, clients)) for index in range(count))
        episode += member("load", ["/load", *LOAD, *clients], {"/load": "load"}, verdict=True)
        for mode in ("jump", "off"):
            with timed(f"{count} members, {mode}"):
                scratch.run(episode, "--warp", mode)
                print(scratch.stdout("load"), end="")

        peers, clients = ([f"127.0.0.1:{port + index}" for index in range(count)] for port in (23800, 23790))
        with tempfile.TemporaryDirectory(dir="/dev/shm") as data, timed(f"{count} members, plain Linux"):
            commands = [etcd(index, peers, clients) for index in range(count)]
            servers = [subprocess.Popen(command, cwd=data, stderr=subprocess.DEVNULL) for command in commands]
            try:
                subprocess.run([program, *LOAD, *clients], check=True)
            finally:
                for server in servers:
                    server.kill()
                    server.wait()


def boot(scratch: Scratch) -> None:
    episode = member("guest", ["true"], count=8, verdict=True)
    times = sorted(scratch.run(episode)["wall_seconds"] * 1000 for _ in range(21))
    print(f"8 members boot and exit in {statistics.median(times):.1f} ms, at worst {times[-1]:.1f} ms")


def memory(scratch: Scratch) -> None:
    count, command = 64, ["sleep", "1000"]
    plain = [subprocess.Popen(command) for _ in range(count)]
    time.sleep(0.5)
    own_kib = sum(memory_kib(process.pid) for process in plain)
    for process in plain:
        process.kill()
        process.wait()
    scratch.write(member("guest", command, count=count))
    with scratch.farm() as (farm, pid):
        before_kib = sum(map(memory_kib, descendants(pid)))
        farm.lockstep("start", "episode.toml", "--until", "10s")
        extra_kib = sum(map(memory_kib, descendants(pid))) - before_kib - own_kib
    print(f"{extra_kib / count:.0f} KiB a guest, with the agent's share")


def month(scratch: Scratch) -> None:
    sleeper = ["python3", "-c", "import time\nwhile True: time.sleep(0.05)"]
    scratch.write('limit = "31d"\n' + member("sleeper", sleeper))
    with scratch.farm() as (farm, pid):
        cluster = farm.lockstep("start", "episode.toml", "--until", "1s").strip()
        for day in (1, 10, 20, 30):
            farm.lockstep("resume", cluster, "--until", f"{day}d")
            disk_kib = int(subprocess.check_output(["du", "-sk", farm.folder / "farm"]).split()[0])
            print(
                f"day {day}: {sum(map(memory_kib, descendants(pid))) >> 10} MiB of memory, {disk_kib >> 10} MiB of disk"
            )


def main() -> None:
    benchmarks = {benchmark.__name__: benchmark for benchmark in (load, boot, memory, month)}
    parser = flags(__doc__)
    parser.add_argument("benchmarks", nargs="+", choices=benchmarks)
    args = parser.parse_args()
    use_one_core()
    for name in args.benchmarks:
        with scratch_for(args.lockstep) as scratch:
            benchmarks[name](scratch)


if __name__ == "__main__":
    main()
