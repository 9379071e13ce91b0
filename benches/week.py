#!/usr/bin/env python3
"""Runs three etcd members for a week of cluster time, kills their host halfway, and then replays to random moments.

It prints the agent's memory along the way, what the lost host cost, and how long each moment took to reach.
"""

import json
import os
import random
import signal
import time

from harness import GUESTS, flags, member, memory_kib, scratch_for

ETCD = [
    "etcd",
    "--name={name}",
    "--listen-client-urls=http://0.0.0.0:2379",
    "--advertise-client-urls=http://{name}:2379",
    "--listen-peer-urls=http://{ip}:2380",
    "--initial-advertise-peer-urls=http://{name}:2380",
    "--initial-cluster=" + ",".join(f"etcd{nth}=http://etcd{nth}:2380" for nth in range(3)),
    "--auto-compaction-retention=1h",
]
DAY = 86_400


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--days", type=float, default=7)
    parser.add_argument("--moments", type=int, default=3)
    parser.add_argument("--checkpoint-every", help="default: the agent's own")
    options = parser.parse_args()
    seconds = options.days * DAY
    writer = ["python3", "/writer.py", str(options.days)]
    episode = f"limit = '{int(2 * seconds)}s'\n" + member("etcd", ETCD, count=3, memory="1GiB", disk="4GiB")
    episode += member("writer", writer, {"/writer.py": str(GUESTS / "steady_writer.py")}, verdict=True)
    agent_flags = ["--checkpoint-every", options.checkpoint_every] if options.checkpoint_every else []
    cores = sorted(os.sched_getaffinity(0))
    with scratch_for(options.lockstep) as scratch, scratch.machines([cores[::2], cores[1::2]], *agent_flags) as farm:

        def rows(*command: str) -> list[dict[str, str]]:
            return [json.loads(line) for line in farm.lockstep(*command, "--json").splitlines()]

        farm.lockstep("run", farm.write(episode), "--detach", "--batch", "week")
        started, shown, has_killed = time.monotonic(), -1, False
        while rows("batches", "week")[0]["state"] == "running":
            time.sleep(2)
            for cluster in rows("status"):
                days = int(cluster["clock_ns"]) / 1e9 / DAY
                pid = next((int(host["pid"]) for host in rows("hosts") if host["clusters"]), 0)
                if pid and int(days / options.days * 14) != shown:
                    shown = int(days / options.days * 14)
                    agent_mib = memory_kib(pid, "Pss_Anon") >> 10
                    print(f"{time.monotonic() - started:.0f} s: day {days:.2f}, agent {agent_mib} MiB", flush=True)
                if pid and days > options.days / 2 and not has_killed:
                    print(f"its host is killed at day {days:.2f}", flush=True)
                    os.kill(pid, signal.SIGKILL)
                    has_killed = True
        report = rows("collect", "week", "--out", "out")[0]
        print({key: report.get(key) for key in ("outcome", "attempts", "resumed_at_seconds", "wall_seconds")})
        for moment in [seconds, *(random.uniform(0, seconds) for _ in range(options.moments - 1))]:
            started = time.monotonic()
            replay = farm.lockstep("replay", report["folder"], "--until", f"{moment:.0f}s").strip()
            print(f"day {moment / DAY:.2f} is reached in {time.monotonic() - started:.0f} s", flush=True)
            if moment == seconds:
                farm.lockstep("resume", replay)
                assert rows("wait", replay)[0]["digest"] == report["digest"]
            farm.lockstep("rm", replay)


if __name__ == "__main__":
    main()
