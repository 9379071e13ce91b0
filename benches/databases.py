#!/usr/bin/env python3
"""Gives the real time, on one core, of PostgreSQL and etcd under a fixed load of durable writes in a guest."""

import statistics
import time

from harness import flags, member, scratch_for, use_one_core

POSTGRES = """
export PATH="$(ls -d /usr/lib/postgresql/*/bin | tail -n 1):$PATH" PGHOST=/tmp PGDATABASE=postgres PGDATA=/tmp/data
initdb && pg_ctl -w -o '-k /tmp' start && pgbench -i -s 10 && pgbench -c 4 -t 2500 && pg_ctl stop
"""
ETCD = """
import base64, http.client, json, subprocess, time
subprocess.Popen(["etcd"], stderr=subprocess.DEVNULL)
time.sleep(5)
server, value = http.client.HTTPConnection("localhost:2379"), base64.b64encode(bytes(4000)).decode()
for count in range(5000):
    server.request("POST", "/v3/kv/put", json.dumps({"key": str(count).zfill(8), "value": value}))
    assert b"revision" in server.getresponse().read()
"""
LOADS = {
    "PostgreSQL, loading 150 MB and 10,000 transactions": ["runuser", "-u", "nobody", "--", "sh", "-ec", POSTGRES],
    "etcd, 5,000 puts of 4 kB": ["python3", "-c", ETCD],
}

parser = flags(__doc__)
parser.add_argument("--rounds", type=int, default=3)
options = parser.parse_args()
with scratch_for(options.lockstep) as scratch:
    use_one_core()
    for name, command in LOADS.items():
        seconds = []
        for _ in range(options.rounds):
            began = time.perf_counter()
            scratch.run(member("guest", command, verdict=True))
            seconds.append(time.perf_counter() - began)
        print(f"{name}: median {statistics.median(seconds):.2f} s, from {min(seconds):.2f} to {max(seconds):.2f}")
