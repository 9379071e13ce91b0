#!/usr/bin/env python3
"""Counts wrong verdicts among many cheap episodes of real systems, whose right verdicts are known.

A driver adds items while random faults hit the servers, and then checks that every acknowledged one is there.
That must pass. In a tenth of the episodes the servers all boot again with their data deleted, which must fail
with that cause. The folder of each other verdict is kept, to be replayed.

Episodes run in rounds, each a batch with the same mix of the systems, so runs of any length give comparable rates.
"""

import itertools
import json
import math
import random
import shutil
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import Scratch, episode_text, flags, scratch_for

LOST = "lost an acknowledged item"
DRIVER = f"""
until add 0; do sleep 1; done; kept=0
sleep $((12 - $(cut -d. -f1 /proc/uptime)))
for item in 1 2 3 4 5 6; do add $item && kept="$kept $item"; sleep 1.5; done
sleep 6
until add 7 && items > /tmp/items; do sleep 1; done
for item in $kept 7; do case $(cat /tmp/items) in *item$item*) ;; *) echo {LOST}; exit 1;; esac; done
"""
OF_MACHINES = ["kill", "restart", "crash", "relaunch", "freeze", "disk", "throttle"]
OF_NETWORKS = ["partition", "one_way", "link", "jitter", "duplicate"]
SQLITE = """
import socket, sqlite3
db = sqlite3.connect("/data/db", isolation_level=None)
db.executescript("pragma journal_mode = wal; pragma synchronous = extra; create table if not exists t (item)")
server = socket.create_server(("", 7))
while True:
    try:
        with server.accept()[0] as client:
            client.settimeout(1)
            client.sendall(f"ok {db.execute(client.recv(99).decode()).fetchall()}".encode())
    except OSError:
        pass
"""
NATS = """
ask() { { printf 'SUB r 1\\r\\nPUB %s r %s\\r\\n%s\\r\\n' "$1" ${#2} "$2"; sleep 0.3; } |
    timeout 1 busybox nc db0 4222; }
add() {
    case $1 in 0|7) ask '$JS.API.STREAM.CREATE.s' '{"name": "s", "subjects": ["s.*"]}';; esac
    ask s.item$1 x | grep '"seq":[1-9 ]' | grep -v error
}
items() { ask '$JS.API.STREAM.INFO.s' '{"subjects_filter": ">"}' | grep '"state"'; }
"""


@dataclass
class System:
    serve: str
    client: str
    """Shell functions `add N` and `items`."""
    weight: int
    """Its share of the episodes. The cheaper it is, the more it gets."""
    servers: int = 1
    flushes: bool = True
    """Whether it promises to keep its data through a power loss."""


SYSTEMS = {
    "redis": System(
        "exec redis-server --dir /data --protected-mode no --appendonly yes --appendfsync always",
        "add() { timeout 1 redis-cli -h db0 rpush l item$1 | grep '^[0-9]'; }\n"
        "items() { timeout 1 redis-cli -h db0 lrange l 0 -1; }",
        8,
    ),
    "sqlite": System(
        "exec python3 -IS /app/server.py",
        'ask() { echo "$1" | timeout 1 busybox nc db0 7 | grep ^ok; }\n'
        "add() { ask \"insert into t values ('item$1') returning item\" | grep item; }\n"
        "items() { ask 'select * from t'; }",
        8,
    ),
    "nats": System("exec nats-server -js -sd /data", NATS, 4, flushes=False),
    "postgres": System(
        "export PATH=$(echo /usr/lib/postgresql/*/bin):$PATH PGDATA=/data/db; chown nobody /data\n"
        "as='setpriv --reuid nobody --regid nogroup --clear-groups'\n"
        "[ -e $PGDATA ] || { $as initdb -A trust && echo host all all all trust >> $PGDATA/pg_hba.conf && sync; }\n"
        "rm -f $PGDATA/postmaster.pid; exec $as postgres -h '*' -k '' -c shared_buffers=1MB",
        'ask() { timeout 1 /usr/lib/postgresql/*/bin/psql -h db0 -U nobody postgres -c "$1"; }\n'
        "add() { ask \"create table if not exists t (item text); insert into t values ('item$1')\"; }\n"
        "items() { ask 'select * from t'; }",
        1,
    ),
    "etcd": System(
        "exec etcd --data-dir /data/db --name $(hostname) --listen-client-urls http://0.0.0.0:2379"
        " --advertise-client-urls http://$(hostname):2379 --listen-peer-urls http://0.0.0.0:2380"
        " --initial-advertise-peer-urls http://$(hostname):2380"
        " --initial-cluster db0=http://db0:2380,db1=http://db1:2380,db2=http://db2:2380",
        'ask() { timeout 1 etcdctl --endpoints db0:2379,db1:2379,db2:2379 "$@"; }\n'
        "add() { ask put item$1 x; }; items() { ask get --prefix item; }",
        1,
        servers=3,
    ),
}


def episode(name: str, must_fail: bool, seed: int, scale: int) -> dict[str, Any]:
    system, files = SYSTEMS[name], {"/app": name}
    servers = {"name": "db", "count": system.servers, "command": ["sh", "/app/serve"], "files": files}
    driver = {"name": "driver", "command": ["sh", "/app/drive"], "files": files, "verdict": True}
    of_machines = {"name": "machines", "actions": OF_MACHINES[0 if system.flushes else 2 :]}
    of_networks = {"name": "networks", "actions": OF_NETWORKS, "members": ["db", "driver"]}
    count = scale * system.weight * (1 if must_fail else 9)
    common = {"count": count, "seed": seed, "faults": 2, "gap": ["0s", "2s"], "lasting": ["100ms", "3s"]}
    restarts = [{"at": "23s", "restart": f"db{index}"} for index in range(system.servers) if must_fail]
    return {
        "seed": seed,
        "limit": "10m",
        "fork_at": "12s",
        "member": [servers, driver],
        "fault": restarts,
        "sweep": [common | of_machines, common | of_networks],
    }


def write_programs(folder: Path) -> None:
    # Random faults are over by 22 s. The date goes on over a boot, and the uptime does not.
    forget = "[ -e /began ] || date +%s%3N > /began; [ $(($(date +%s%3N) - $(cat /began))) -lt 22700 ] || rm -r /data"
    for name, system in SYSTEMS.items():
        (folder / name).mkdir()
        (folder / name / "serve").write_text(f"{forget}\nmkdir -p /data; sync\n{system.serve}\n")
        (folder / name / "drive").write_text(system.client + DRIVER)
    (folder / "sqlite/server.py").write_text(SQLITE)


def run_round(scratch: Scratch, systems: list[str], seed: int, scale: int) -> list[dict[str, Any]]:
    episodes = {
        f"{name}-{kind}": episode(name, kind == "loses", seed, scale) for name in systems for kind in ["keeps", "loses"]
    }
    paths = [scratch.write(episode_text(content), name) for name, content in episodes.items()]
    command = [scratch.binary, "run", *paths, "--json", "--brief", "--fresh", "--keep-passes=report"]
    printed = subprocess.run(command, cwd=scratch.folder, env=scratch.env, stdout=subprocess.PIPE, check=False)
    reports = [json.loads(line) for line in printed.stdout.splitlines()]
    planned = sum(sweep["count"] for content in episodes.values() for sweep in content["sweep"])
    assert len({report["folder"] for report in reports}) == len(reports) == planned, (len(reports), reports[-1:])
    return reports


def describe(report: dict[str, Any], folder: Path) -> str:
    """Enough to write the episode again where its folder is out of reach."""
    faults = "; ".join(f"{fault['at_ns'] / 1e9} {fault['action']}" for fault in report.get("faults", []))
    last = [path.read_text(errors="replace")[-70:] for path in sorted(folder.glob("*.std*"))]
    return f"{folder.name}: {report['outcome']}: {report['reason']}: [{faults}] {last}"


parser = flags(__doc__)
parser.add_argument("--episodes", type=int, default=300_000)
parser.add_argument("--seconds", type=float, default=math.inf, help="begin no round that would end later")
parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="of the first round. Default: a new one")
parser.add_argument("--scale", type=int, default=10, help="a round of all five systems has 440 episodes times this")
parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
parser.add_argument("--keep", type=Path, default=Path("out/unexpected"), help="where unexpected verdicts go")
options = parser.parse_args()
runs, wrong = Counter[str](), Counter[str]()
with scratch_for(options.lockstep) as scratch:
    write_programs(scratch.folder)
    began = time.perf_counter()
    for rounds, seed in enumerate(itertools.count(options.seed), 1):
        for report in run_round(scratch, options.systems, seed, options.scale):
            folder = scratch.folder / report["folder"]
            name, kind = folder.name.split("-", 1)
            runs[name] += 1
            is_lost = report["outcome"] == "fail" and LOST in (folder / "driver.stdout").read_text()
            if not (is_lost if kind.startswith("loses") else report["outcome"] == "pass"):
                wrong[name] += 1
                print(describe(report, shutil.copytree(folder, options.keep / f"{seed}-{folder.name}")))
        shutil.rmtree(scratch.folder / "out")
        took = time.perf_counter() - began
        print(f"{took:.0f} s: {wrong.total()} of {runs.total()}", flush=True)
        if runs.total() >= options.episodes or took + took / rounds > options.seconds:
            break
print(", ".join(f"{name} {wrong[name]} of {runs[name]}" for name in options.systems))
print(
    f"seeds {options.seed} to {seed}: {wrong.total()} unexpected of {runs.total()}, {runs.total() / took:.1f} a second"
)
raise SystemExit(wrong.total() > 0)
