#!/bin/bash
# Known issue: `start --until`, `resume --until`, `wait` and `logs --follow` die of SIGTERM and SIGHUP, so a shell sees 143 or 129 where the manual promises 130.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 ends `exec` and `run` in the same way.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

def steps(farm):
    farm.start()
    open("e.toml", "w").write('warp = "off"\n[[member]]\nname = "m"\nverdict = true\ncommand = ["sleep", "1000"]\n')
    cluster = farm.must("start", "e.toml")
    waits = [("start", "e.toml", "--until", "900s"), ("resume", cluster, "--until", "900s"), ("wait", cluster), ("logs", cluster, "--follow")]
    commands = {it[0]: farm.spawn(*it) for it in ([("exec", cluster, "m", "--", "sleep", "99"), ("run", "e.toml")] if CONTROL else waits)}
    time.sleep(3)
    for it in commands.values(): it.terminate()
    codes = {name: it.wait(30) for name, it in commands.items()}
    done(int(set(codes.values()) != {130}), f"after SIGTERM: {codes}")

run(steps)
PY
