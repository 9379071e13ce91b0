#!/usr/bin/env python3
"""Counts wrong verdicts among many cheap episodes of real systems, whose right verdicts are known.

A driver adds items while drawn faults hit the servers, and then checks that every acknowledged one is there.
That must pass. In a tenth of the episodes the servers all boot again with their data deleted, which must fail
with that cause. The folder of each other verdict is kept, to be replayed.
"""

import json
import random
import shutil
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import episode_text, flags, scratch_for

BRANCHES = 1000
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


def episode(name: str, must_fail: bool, seed: int) -> dict[str, Any]:
    system, files = SYSTEMS[name], {"/app": name}
    servers = {"name": "db", "count": system.servers, "command": ["sh", "/app/serve"], "files": files}
    driver = {"name": "driver", "command": ["sh", "/app/drive"], "files": files, "verdict": True}
    of_machines = {"name": "machines", "actions": OF_MACHINES[0 if system.flushes else 2 :]}
    of_networks = {"name": "networks", "actions": OF_NETWORKS, "members": ["db", "driver"]}
    count = BRANCHES // 20 * (1 if must_fail else 9)
    common = {"count": count, "seed": seed, "faults": 2, "gap": ["0s", "2s"], "lasting": ["100ms", "3s"]}
    restarts = [{"at": "23s", "restart": f"db{index}"} for index in range(system.servers) if must_fail]
    return {
        "limit": "10m",
        "fork_at": "12s",
        "member": [servers, driver],
        "fault": restarts,
        "sweep": [common | of_machines, common | of_networks],
    }


parser = flags(__doc__)
parser.add_argument("--episodes", type=int, default=300_000)
parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
parser.add_argument("--keep", type=Path, default=Path("out/unexpected"), help="where unexpected verdicts go")
options = parser.parse_args()
runs, wrong = Counter[str](), Counter[str]()
with scratch_for(options.lockstep) as scratch:
    for name, system in SYSTEMS.items():
        (scratch.folder / name).mkdir()
        # Drawn faults are over by 22 s. The date goes on over a boot, and the uptime does not.
        forget = (
            "[ -e /began ] || date +%s%3N > /began; [ $(($(date +%s%3N) - $(cat /began))) -lt 22700 ] || rm -r /data"
        )
        (scratch.folder / name / "serve").write_text(f"{forget}\nmkdir -p /data; sync\n{system.serve}\n")
        (scratch.folder / name / "drive").write_text(system.client + DRIVER)
    (scratch.folder / "sqlite/server.py").write_text(SQLITE)
    while runs.total() < options.episodes:
        name, seed = min(options.systems, key=lambda name: runs[name] / SYSTEMS[name].weight), random.getrandbits(32)
        kinds = {"keeps": False, "loses": True}
        paths = [scratch.write(episode_text(episode(name, fails, seed)), kind) for kind, fails in kinds.items()]
        command = [options.lockstep, "run", *paths, "--json", "--brief", "--fresh", "--keep-passes=report"]
        began = time.perf_counter()
        printed = subprocess.run(command, cwd=scratch.folder, env=scratch.env, stdout=subprocess.PIPE, check=False)
        reports = [json.loads(line) for line in printed.stdout.splitlines()]
        assert len(reports) == BRANCHES, reports[-1:]
        for report in reports:
            folder = scratch.folder / report["folder"]
            is_lost = report["outcome"] == "fail" and LOST in (folder / "driver.stdout").read_text()
            if not (is_lost if folder.name.startswith("loses") else report["outcome"] == "pass"):
                wrong[name] += 1
                kept = shutil.copytree(folder, options.keep / f"{name}-{seed}-{folder.name}")
                print(f"unexpected: {kept}: {report['outcome']}: {report['reason']}")
        shutil.rmtree(scratch.folder / "out")
        runs[name] += BRANCHES
        print(f"{name}: {wrong[name]} unexpected of {runs[name]}, {time.perf_counter() - began:.0f} s", flush=True)
print(f"{wrong.total()} unexpected verdicts of {runs.total()}")
raise SystemExit(wrong.total() > 0)
