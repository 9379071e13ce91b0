#!/bin/bash
# Expects: a `run` that has saved a failure does not exit with 0, though a restore has that episode run again and pass.
# CONTROL=1 does not restore.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    wait = "until [ -s /tmp/code ]; do sleep 0.1; done; sleep 0.5; exit $(cat /tmp/code)"
    Path("e.toml").write_text(f'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "{wait}"]\nverdict = true\n')
    running = lambda: [it["id"] for it in farm.get("clusters") or [] if it["state"] == "running"]
    end = lambda cluster, code: farm.command("exec", cluster, "m", "--", "sh", "-c", f"echo {code} > /tmp/code", seconds=120)
    farm.start()
    farm.must("drain", "a")
    waiting = farm.spawn("run", "e.toml", "--repeat", "2", "--batch", "b", "--junit", "junit.xml")
    until(lambda: farm.get("batches/b"), 120, "the batch")
    farm.must("backup", "--data", "controller", "backup")
    farm.must("drain", "a", "--undo")
    end(until(running, 120, "an episode")[0], 1)
    until(lambda: list(Path("out").glob("e-*/report.json")), 120, "the failure")
    if not CONTROL:
        farm.must("restore", "--data", "controller", "backup")
        farm.must("drain", "a", "--undo")
    ended = set()
    def pass_the_rest():
        ended.update([it for it in running() if it not in ended and end(it, 0).returncode == 0])
        return waiting.poll() is not None
    until(pass_the_rest, 120, "run")
    outcomes = sorted(json.loads(path.read_text())["outcome"] for path in Path("out").glob("e-*/report.json"))
    in_junit = Path("junit.xml").read_text().count("<failure")
    done(int(waiting.returncode == 0 and "fail" in outcomes), f"`run` exited with {waiting.returncode}; its reports say {outcomes}; JUnit has {in_junit} failure(s)")

run(steps)
PY
