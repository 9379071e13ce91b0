#!/bin/bash
# Known issue: A drained host whose agent has `--ephemeral` is `up` again and takes work, with no `drain --undo`, once the same agent has been unreachable for a quarter of a minute.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out `--ephemeral`.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    farm.env |= {"HOME": farm.folder, "LOCKSTEP_LOG": "error"}
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    agent = farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a", *([] if CONTROL else ["--ephemeral"]))
    states = lambda: [host["state"] for host in farm.get("hosts") or []]
    until(lambda: states() == ["up"], 40, "the host")
    farm.must("drain", "a", "--wait")
    farm.must("run", "e.toml", "--batch", "b", "--detach")
    agent.send_signal(signal.SIGSTOP)   # as if it were cut off
    until(lambda: states() in ([], ["lost"]), 30)
    time.sleep(2)
    agent.send_signal(signal.SIGCONT)
    until(lambda: states() not in ([], ["lost"]), 40, "the host's return")
    ran = until(lambda: farm.get("batches/b")["passed"], 4)
    done(int(bool(ran) or states() == ["up"]), f"the drained host is now {states()[0]}, and has run {ran or 0} episodes")

run(steps)
PY
