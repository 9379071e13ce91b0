#!/usr/bin/env bash
# Expects: Python's calls that run a command wait for a controller that is restarting.
# CONTROL=1 makes the calls once the controller is back.
PATH=$(realpath "$LOCKSTEP_TREE")/.venv/bin:$PATH
PYTHON=python3; $PYTHON -c 'import httpx, pydantic' 2>/dev/null || PYTHON=$(dirname "$(command -v pytest)")/python3
$PYTHON -c 'import httpx, pydantic' || exit 2
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$LOCKSTEP_TREE/reproducers:$LOCKSTEP_TREE/python/src" exec $PYTHON - <<'PY'
import os
from concurrent.futures import ThreadPoolExecutor, wait
import lockstep
from nodes import BINARY, CONTROL, done, run, until

def steps(farm):
    farm.env["LOCKSTEP_LOG"] = "error"
    farm.start()
    os.environ.clear()
    os.environ.update(farm.env, LOCKSTEP_BINARY=BINARY)
    open("e.toml", "w").write('[[member]]\nname = "m"\nverdict = true\ncommand = ["sleep", "1000"]\n')
    client = lockstep.Farm()
    one, two = client.start("e.toml", until=1), client.start("e.toml", until=1)
    def forward():
        with one.forward("m", 80):
            pass
    calls = {
        "status": one.status, "exec": lambda: one.exec("m", ["true"]), "forward": forward,
        "cp": lambda: two.cp("m", "/etc/hosts", "hosts"), "save": lambda: two.save("saved"),
        "start": lambda: client.start("e.toml"), "run": lambda: client.run("e.toml", out="out"),
    }
    again = lambda: farm.spawn("controller", "--listen", farm.address, "--data", "controller")
    farm.started[0].terminate()
    farm.started[0].wait()
    if CONTROL:
        again()
        until(lambda: (farm.get(f"clusters/{two.id}") or {}).get("state") == "paused", 40, "the new leader")
    pool = ThreadPoolExecutor(len(calls))
    made = {name: pool.submit(call) for name, call in calls.items()}
    if not CONTROL:
        wait(made.values(), 4)
        again()
    raised = {name: error for name, it in made.items() if (error := it.exception(90))}
    done(int(bool(raised)), f"these raised: {list(raised)}; exec: {raised.get('exec')!r}")

run(steps)
PY
