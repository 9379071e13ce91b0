#!/usr/bin/env python3
"""Measures what a cluster costs on one core. Run it on a quiet machine.

load      etcd under 1,000 requests a second: in jump mode, in off mode, and on plain Linux
boot      the time to boot 8 members that exit at once
memory    a guest's memory beyond its program's own
month     the agent's memory and disk over a simulated month of warps
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
CORE = max(os.sched_getaffinity(0))
LOAD = ["30", "1000"]


def member(name: str, command: list[str], **more: Any) -> str:
    keys = {"name": name, "command": command, **more}
    return "[[member]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def run(lockstep: str, folder: Path, episode: str, *flags: str) -> Any:
    (folder / "episode.toml").write_text(episode)
    subprocess.run([lockstep, "run", "episode.toml", "--out", "out", *flags], cwd=folder, check=True, capture_output=True)
    return json.loads((folder / "out/episode/report.json").read_text())


def core_busy_seconds() -> float:
    line = next(line for line in Path("/proc/stat").read_text().splitlines() if line.startswith(f"cpu{CORE} "))
    idle, waiting = map(int, line.split()[4:6])
    return time.monotonic() - (idle + waiting) / os.sysconf("SC_CLK_TCK")


@contextmanager
def timed(label: str) -> Iterator[None]:
    began, busy = time.monotonic(), core_busy_seconds()
    yield
    print(f"{label}: {time.monotonic() - began:.1f} s, {core_busy_seconds() - busy:.1f} s of CPU", flush=True)


def etcd(index: int, peers: list[str], clients: list[str]) -> list[str]:
    cluster = ",".join(f"m{nth}=http://{peer}" for nth, peer in enumerate(peers))
    urls = {"listen-peer": peers, "initial-advertise-peer": peers, "listen-client": clients, "advertise-client": clients}
    flags = [f"--{flag}-urls=http://{addresses[index]}" for flag, addresses in urls.items()]
    return ["etcd", f"--name=m{index}", f"--initial-cluster={cluster}", *flags]


def load(lockstep: str, folder: Path) -> None:
    program = folder / "load"
    subprocess.run(["go", "build", "-o", program, HERE / "load.go"], check=True, env={**os.environ, "CGO_ENABLED": "0"})
    for count in (3, 7):
        peers, clients = ([f"10.0.0.{index + 1}:{port}" for index in range(count)] for port in (2380, 2379))
        episode = "".join(member(f"etcd{index}", etcd(index, peers, clients)) for index in range(count))
        episode += member("load", ["/load", *LOAD, *clients], verdict=True) + 'files = { "/load" = "load" }\n'
        for mode in ("jump", "off"):
            with timed(f"{count} members, {mode}"):
                run(lockstep, folder, episode, "--warp", mode)
                print((folder / "out/episode/load.stdout").read_text(), end="")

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


def boot(lockstep: str, folder: Path) -> None:
    episode = member("guest", ["true"], count=8, verdict=True)
    times = sorted(run(lockstep, folder, episode)["wall_seconds"] * 1000 for _ in range(21))
    print(f"8 members boot and exit in {statistics.median(times):.1f} ms, at worst {times[-1]:.1f} ms")


def descendants(pid: int) -> Iterator[int]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, children.read_text().split()):
            yield child
            yield from descendants(child)


def memory_kib(pid: int) -> int:
    """The process's share of all that it maps, and its page tables."""
    text = Path(f"/proc/{pid}/smaps_rollup").read_text() + Path(f"/proc/{pid}/status").read_text()
    return sum(int(line.split()[1]) for line in text.splitlines() if line.startswith(("Pss:", "VmPTE:")))


@contextmanager
def farm(lockstep: str, folder: Path) -> Iterator[tuple[int, Any]]:
    """Gives the farm's process id, and a way to run a command on it."""
    with subprocess.Popen([lockstep, "up", "--json", "--data", folder / "farm"], stdout=subprocess.PIPE) as up:
        assert up.stdout
        ready = json.loads(up.stdout.readline())
        env = {**os.environ, "LOCKSTEP_SERVER": ready["server"], "LOCKSTEP_TOKEN": ready["token"]}
        try:
            yield up.pid, lambda *words: subprocess.check_output([lockstep, *words], cwd=folder, env=env, text=True)
        finally:
            up.terminate()


def memory(lockstep: str, folder: Path) -> None:
    count, command = 64, ["sleep", "1000"]
    plain = [subprocess.Popen(command) for _ in range(count)]
    time.sleep(0.5)
    own_kib = sum(memory_kib(process.pid) for process in plain)
    for process in plain:
        process.kill()
        process.wait()
    (folder / "episode.toml").write_text(member("guest", command, count=count))
    with farm(lockstep, folder) as (pid, ask):
        before_kib = sum(map(memory_kib, descendants(pid)))
        ask("start", "episode.toml", "--until", "10s")
        extra_kib = sum(map(memory_kib, descendants(pid))) - before_kib - own_kib
    print(f"{extra_kib / count:.0f} KiB a guest, with the agent's share")


def month(lockstep: str, folder: Path) -> None:
    sleeper = ["python3", "-c", "import time\nwhile True: time.sleep(0.05)"]
    (folder / "episode.toml").write_text('limit = "31d"\n' + member("sleeper", sleeper))
    with farm(lockstep, folder) as (pid, ask):
        cluster = ask("start", "episode.toml", "--until", "1s").strip()
        for day in (1, 10, 20, 30):
            ask("resume", cluster, "--until", f"{day}d")
            disk_kib = int(subprocess.check_output(["du", "-sk", folder / "farm"]).split()[0])
            print(f"day {day}: {sum(map(memory_kib, descendants(pid))) >> 10} MiB of memory, {disk_kib >> 10} MiB of disk")


def main() -> None:
    benchmarks = {benchmark.__name__: benchmark for benchmark in (load, boot, memory, month)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmarks", nargs="+", choices=benchmarks)
    parser.add_argument("--lockstep", default="target/release/lockstep")
    args = parser.parse_args()
    os.sched_setaffinity(0, {CORE})
    for name in args.benchmarks:
        with tempfile.TemporaryDirectory() as folder:
            benchmarks[name](os.path.abspath(args.lockstep), Path(folder))


main()
