#!/usr/bin/env bash
# Expects: Python's `wait()` and `advance()` outlast two restarts of the controller that are over 60 s apart.
# CONTROL=1 leaves the first restart out.
PATH=$(realpath "$LOCKSTEP_TREE")/.venv/bin:$PATH
PYTHON=python3; $PYTHON -c 'import httpx, pydantic' 2>/dev/null || PYTHON=$(dirname "$(command -v pytest)")/python3
$PYTHON -c 'import httpx, pydantic' || exit 2
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$LOCKSTEP_TREE/reproducers:$LOCKSTEP_TREE/python/src" exec $PYTHON - <<'PY'
import os, time
from concurrent.futures import ThreadPoolExecutor
import lockstep
from nodes import BINARY, CONTROL, done, run, until

def steps(farm):
    farm.env["LOCKSTEP_LOG"] = "error"
    farm.start()
    os.environ.clear()
    os.environ.update(farm.env, LOCKSTEP_BINARY=BINARY)
    open("e.toml", "w").write('warp = "off"\n[[member]]\nname = "m"\nverdict = true\ncommand = ["sleep", "1000"]\n')
    client, pool, controllers = lockstep.Farm(), ThreadPoolExecutor(2), farm.started[:1]
    clusters = [client.start("e.toml") for _ in range(3)]
    calls = {"wait": pool.submit(clusters[0].wait), "advance": pool.submit(clusters[1].advance, 900)}
    commands = [farm.spawn("wait", clusters[2].id), farm.spawn("resume", clusters[2].id, "--until", "900s")]
    all_run = lambda: until(lambda: all((farm.get(f"clusters/{it.id}") or {}).get("state") == "running" for it in clusters), 40, "running clusters")
    def restart():
        controllers[-1].kill()
        controllers[-1].wait()
        time.sleep(2)
        controllers.append(farm.spawn("controller", "--listen", farm.address, "--data", "controller"))
        all_run()
    all_run()
    if not CONTROL:
        restart()
    time.sleep(62)
    if any(call.done() for call in calls.values()):
        done(2, "harness: a call ended before the second restart")
    restart()
    raised = {name: call.exception() for name, call in calls.items() if call.done()}
    done(int(bool(raised)), f"raised: {raised}; the commands' exit codes: {[it.poll() for it in commands]}")

run(steps)
PY
