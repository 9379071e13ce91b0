#!/bin/bash
# A farm moves to another store by a backup. A controller that was left on the old one must halt once an agent tells it, even if it has accepted a batch.
# CONTROL=1 gives the old store no batch, so the agent halts it.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    def readiness():
        api = http.client.HTTPConnection(farm.address, timeout=120)
        api.request("GET", "/readyz")
        return api.getresponse().read()

    moved = reserve_address()
    log, note = Path("agent.log"), Path("a/last-seen-farm.json")
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    left = farm.spawn("controller", "--listen", farm.address, "--data", "old")
    until(lambda: farm.get("hosts") is not None, 60, "the farm")
    farm.must("backup", "--data", "old", "backup")
    farm.must("restore", "--data", "new", "backup")
    if not CONTROL:
        farm.must("run", "e.toml", "--batch", "stray", "--detach")
    left.send_signal(signal.SIGSTOP)
    controller = farm.spawn("controller", "--listen", moved, "--data", "new")
    line = [BINARY, "agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", "--server", f"http://{moved},http://{farm.address}"]
    farm.started.append(subprocess.Popen(line, env=farm.env, stdin=subprocess.DEVNULL, stderr=log.open("w")))
    until(note.exists, 120, "the agent to join the moved farm")
    controller.kill()
    left.send_signal(signal.SIGCONT)
    until(lambda: "served a copy" in log.read_text() or b"rolled back" in readiness(), 120, "the agent to dial the old controller")
    done(int("served a copy" in log.read_text()), f"the agent was told: {log.read_text().splitlines()[-1]}")

run(steps)
PY
