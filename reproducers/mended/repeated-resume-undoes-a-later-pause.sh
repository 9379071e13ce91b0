#!/usr/bin/env bash
# Expects: a `resume --until` that outlasts a restart of the controller leaves another client's later `pause` in force.
# CONTROL=1 leaves the restart out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$LOCKSTEP_TREE/reproducers" exec python3 - <<'PY'
import signal
from nodes import CONTROL, done, run, until

def steps(farm):
    farm.env["LOCKSTEP_LOG"] = "error"
    farm.start()
    open("e.toml", "w").write('warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "100000"]\n')
    id = farm.must("start", "e.toml", "--until", "100ms")
    state = lambda: (farm.get(f"clusters/{id}") or {}).get("state")
    resume = farm.spawn("resume", id, "--until", "50m")
    until(lambda: state() == "running", 30, "the resume")
    resume.send_signal(signal.SIGSTOP)
    if not CONTROL:
        farm.started[0].kill()
        farm.started[0].wait()
        farm.spawn("controller", "--listen", farm.address, "--data", "controller")
        until(lambda: state() == "running", 40, "the new leader")
    said = farm.must("pause", id)
    until(lambda: state() == "paused", 30, "the pause")
    resume.send_signal(signal.SIGCONT)
    until(lambda: resume.poll() is not None or state() == "running", 40, "the end of the resume")
    done(int(state() != "paused"), f"pause said {said!r}; with no later order, the cluster is now {state()}")

run(steps)
PY
