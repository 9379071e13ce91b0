"""Times forks through the HTTP API, from the request to the reply that the copy is running.

It uses the Python client, so run it with `.venv/bin/python`.
"""

import os
import statistics
import subprocess
import time
from pathlib import Path

from harness import GUESTS, REPOSITORY, descendants, flags, memory_kib
from lockstep import Cluster, Farm
from lockstep.connection import Connection

FILL_MEMORY = "import os, time\nhoard = b'x' * 10**9\nif not os.fork():\n os.closerange(0, 3); time.sleep(2e6)"
FILL_DISK = "with open('/hoard', 'wb') as file:\n for _ in range(1000): file.write(b'x' * 10**6)"


def guest_mib(farm: Farm) -> float:
    """The guests' anonymous pages, page tables and memory files. Programs' own files are shared and left out."""
    kib, memory_files = 0, {}
    for pid in (pid for host in farm.hosts() for pid in descendants(host.pid)):
        if os.readlink(f"/proc/{pid}/exe").startswith("/memfd:guest"):
            kib += memory_kib(pid, "Pss_Anon")
            for link in Path(f"/proc/{pid}/fd").iterdir():
                if os.readlink(link).startswith("/memfd:"):
                    memory_files[link.stat().st_ino] = link.stat().st_blocks // 2
    return (kib + sum(memory_files.values())) / 1024


def wait_for_saves(farm: Farm) -> None:
    """A start leaves a base run, which its agent stores from a copy."""
    for host in farm.hosts():
        args = Path(f"/proc/{host.pid}/cmdline").read_text().split("\0")
        subprocess.run(["flock", Path(args[args.index("--data") + 1], "work/lock-of-saves"), "sleep", "1"], check=True)


def fork(connection: Connection, source: Cluster, count: int, *, paused: bool) -> tuple[list[Cluster], float]:
    began = time.perf_counter()
    copies = connection.call("POST", f"clusters/{source.id}/forks", {"count": count, "paused": paused})
    took_ms = (time.perf_counter() - began) * 1000
    return [Cluster(connection, copy["id"]) for copy in copies], took_ms


def time_forks(label: str, farm: Farm, source: Cluster, rounds: int) -> None:
    connection, times_ms = Connection(farm.server, farm.token), []
    wait_for_saves(farm)
    before_mib = guest_mib(farm)
    (copy,), first_ms = fork(connection, source, 1, paused=True)
    copy_mib = guest_mib(farm) - before_mib
    copy.remove()
    for _ in range(rounds):
        # So that the last copy's exit is not timed too.
        time.sleep(0.2)
        (copy,), took_ms = fork(connection, source, 1, paused=False)
        times_ms.append(took_ms)
        copy.remove()
    print(
        f"{label}: first {first_ms:.1f} ms, then median {statistics.median(times_ms):.1f} ms,",
        f"from {min(times_ms):.1f} to {max(times_ms):.1f};",
        f"a fresh copy takes {copy_mib:.1f} MiB, {copy_mib / before_mib:.0%} of its source's {before_mib:.0f} MiB",
    )


def run_many(farm: Farm, source: Cluster, count: int) -> None:
    copies, took_ms = fork(Connection(farm.server, farm.token), source, count, paused=True)
    goal = source.now + 5
    for copy in copies:
        copy.resume()
    for copy in copies:
        copy.advance_to(max(goal, copy.pause().clock_ns / 1e9))
    print(f"{count} copies: forked in {took_ms:.0f} ms, and all ran for 5 s or more at once")


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("cases", nargs="*", default=["one", "four", "many", "memory", "disk", "kubernetes", "pods"])
    parser.add_argument("--rounds", type=int, default=20)
    options = parser.parse_args()
    os.environ["LOCKSTEP_BINARY"] = options.lockstep
    for case in options.cases:
        hosts = 4 if case == "four" else 1
        with Farm.local(hosts) as farm:
            if fill := {"memory": FILL_MEMORY, "disk": FILL_DISK}.get(case):
                source = farm.start(GUESTS / "heavy.toml", until=1)
                source.exec("heavy", ["python3", "-c", fill])
                time_forks(f"1 GB of {case}", farm, source, min(options.rounds, 5))
            elif case == "many":
                run_many(farm, farm.start(GUESTS / "etcd.toml", until=60), 100)
            elif case == "kubernetes":
                source = farm.start(REPOSITORY / "examples/kubernetes/eviction.toml", until=100)
                time_forks("Kubernetes", farm, source, options.rounds)
            elif case == "pods":
                source = farm.start(REPOSITORY / "examples/kubernetes/pods.toml", until=130)
                time_forks("Kubernetes with real pods", farm, source, options.rounds)
            else:
                source = farm.start(GUESTS / "etcd.toml", until=60, spread=hosts)
                time_forks(f"etcd on {case}", farm, source, options.rounds)


if __name__ == "__main__":
    main()
