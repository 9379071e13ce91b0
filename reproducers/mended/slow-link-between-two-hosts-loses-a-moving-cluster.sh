#!/bin/bash
# A live cluster must move at its agent's SIGTERM though the link to its new host is slow (2 MB/s), since the way through the leader is fast.
# CONTROL=1 cuts that link altogether.
command -v nft > /dev/null && unshare -n true || { echo "it needs nft and a network namespace"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare -n python3 -B - <<'PY'
from nodes import *

def steps(farm):
    def join(name, port, hosts):
        agent = farm.spawn("agent", "--name", name, "--listen", f"127.0.0.1:{port}", "--data", name, "--notice", "35s")
        until(lambda: farm.get(f"hosts?up={hosts}"), 60, name)
        return agent

    farm.env["HOME"] = farm.folder
    port = reserve_address().split(":")[1]
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    old = join("a", port, 1)
    program = "import os, time; data = os.urandom(120 << 20); time.sleep(1e6)"
    open("e.toml", "w").write(f'[[member]]\nname = "m"\ncommand = ["python3", "-c", "{program}"]\n')
    cluster = farm.must("start", "e.toml", "--until", "5s")
    join("b", 0, 2)
    limit = "" if CONTROL else "limit rate over 2300 kbytes/second burst 200 kbytes"
    rules = f"table inet t {{ chain c {{ type filter hook input priority 0; tcp sport {port} {limit} drop; }}; }}"
    subprocess.run(["nft", rules], check=True)
    began = time.monotonic()
    old.terminate()
    old.wait(60)
    status = farm.get(f"clusters/{cluster}") or done(2, "the farm does not answer")
    said = status["report"]["reason"] if status["state"] == "failed" else "the cluster has moved"
    done(int(status["state"] == "failed"), f"after {time.monotonic() - began:.0f} s: {said}")

subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
run(steps)
PY
