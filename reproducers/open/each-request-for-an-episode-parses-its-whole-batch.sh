#!/bin/bash
# Known issue: Each `GET /batches/{id}/episodes/{index}` reads and parses the batch's whole submission, with no bound on how many do so at once, so 32 requests for 1 kB each take 3.5 GB in the leader.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 asks for 4 episodes, one after another.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
[ -n "$LOCKSTEP_BIN" ] && [ -f "$LOCKSTEP_TREE/reproducers/nodes.py" ] || { echo "it needs LOCKSTEP_BIN and LOCKSTEP_TREE"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 - <<'END'
import http.client, json, subprocess, threading, time
from nodes import BINARY, CONTROL, COULD_NOT_RUN, done, run, until

def peak_mib(process):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{process.pid}/status") if line.startswith("VmHWM"))

def ask(farm, token, method, path, body=None):
    connection = http.client.HTTPConnection(farm.address, timeout=200)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request(method, f"/v1/{path}", body and json.dumps(body), headers)
    reply = connection.getresponse()
    return reply.status, reply.read()

def steps(farm):
    farm.start()
    red, blue = (farm.must("token", "create", "--team", team) for team in ["red", "blue"])
    open("e.toml", "w").write('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    episode = json.loads(farm.must("check", "--json", "e.toml"))
    status, said = ask(farm, red, "PUT", "batches/day", {"episodes": [episode | {"name": f"e{nth}"} for nth in range(40_000)], "repeat": 1, "jobs": 1})
    if status != 200:
        done(COULD_NOT_RUN, f"the batch was refused: {said[:200]}")
    before, replies, waits = peak_mib(farm.started[0]), [], []
    fetch = lambda *indexes: replies.extend(ask(farm, red, "GET", f"batches/day/episodes/{index}") for index in indexes)
    threads = [threading.Thread(target=fetch, args=indexes) for indexes in ([range(4)] if CONTROL else [[nth] for nth in range(32)])]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        began = time.monotonic()
        ask(farm, blue, "GET", "batches")
        waits.append(time.monotonic() - began)
        time.sleep(0.05)
    after = peak_mib(farm.started[0])
    done(int(after - before > 1024), f"{len(replies)} replies of {len(replies[0][1])} bytes took the leader from {before} to {after} MiB; another team waited up to {max(waits):.1f} s")

run(steps)
END
