#!/bin/bash
# Known issue: A host that stands still for 8 s, too short to be lost, uses up its episodes' `real_limit`: a pass and a failure that each take 4 s both end as `incomplete`, with one attempt and no notice, and a live cluster is ended for good.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves the host alone.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def family(pid):
    children = [int(it) for path in glob.glob(f"/proc/{pid}/task/*/children") for it in open(path).read().split()]
    return [pid] + [it for child in children for it in family(child)]

def steps(farm):
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    agent = farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--cores", "4")
    until(lambda: farm.get("hosts?up=1"), 60, "the host")
    for name, code in ("good", 0), ("bad", 1):
        command = json.dumps(["sh", "-c", f"for i in 1 2 3 4 5 6 7 8; do sleep 0.5; done; exit {code}"])
        open(f"{name}.toml", "w").write(f'warp = "off"\nreal_limit = "8s"\n[[member]]\nname = "m"\nverdict = true\ncommand = {command}\n')
    live = farm.must("start", "good.toml")
    farm.must("run", "good.toml", "bad.toml", "--batch", "b", "--detach")
    until(lambda: sum(it["state"] == "running" for it in farm.get("clusters") or []) == 3, 3, "three clusters")
    if not CONTROL:
        host = family(agent.pid)
        for pid in host: os.kill(pid, signal.SIGSTOP)
        time.sleep(8)
        for pid in reversed(host): os.kill(pid, signal.SIGCONT)
    reports = [json.loads(it) for it in farm.command("collect", "b", "--json").stdout.splitlines()]
    farm.command("wait", live)
    reports.append(farm.get(f"clusters/{live}")["report"] | {"name": "live"})
    for it in reports: print({key: it[key] for key in ("name", "outcome", "reason", "cluster_seconds", "attempts", "host_notices")})
    is_right = {it["name"]: it["outcome"] for it in reports} == {"good": "pass", "bad": "fail", "live": "pass"}
    done(int(not is_right), "right: each has its own verdict" if is_right else "BUG: the host's pause has changed the verdicts")

run(steps)
PY
