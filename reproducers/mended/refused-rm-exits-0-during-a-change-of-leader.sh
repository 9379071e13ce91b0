#!/usr/bin/env bash
# Expects: an `rm` that the new leader refuses does not exit with 0, though it began during the takeover.
# CONTROL=1 waits for the takeover before it runs the commands.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$LOCKSTEP_TREE/reproducers" exec python3 - <<'PY'
import json, os, signal
from nodes import CONTROL, done, reserve_address, run, until

def steps(farm):
    farm.env["LOCKSTEP_LOG"] = "error"
    second = reserve_address()
    os.mkdir(objects := f"{farm.folder}/objects")
    farm.env["LOCKSTEP_SERVER"] += f",http://{second}"
    farm.start("--objects", objects)
    farm.spawn("controller", "--listen", second, "--data", "second", "--objects", objects)
    farm.address = second
    until(lambda: farm.get("hosts"), 40, "the follower")
    open("e.toml", "w").write('[[member]]\nname = "m"\nverdict = true\ncommand = ["echo", "secret"]\n')
    id = json.loads(farm.must("run", "e.toml", "--batch", "b", "--json").splitlines()[0])["id"]
    farm.env["LOCKSTEP_SERVER"] = f"http://{second}"
    farm.started[0].send_signal(signal.SIGSTOP)
    if CONTROL:
        until(lambda: farm.get("hosts"), 40, "the takeover")
    commands = [farm.spawn("rm", id), farm.spawn("rm", "0123456789abcdef"), farm.spawn("resume", id)]
    ended, unknown, resume = [command.wait(90) for command in commands]
    until(lambda: farm.get("hosts"), 40, "the takeover")
    is_there = "secret" in farm.command("logs", id).stdout
    done(int(ended == 0 and is_there or unknown == 0), f"rm of a batch's cluster exited {ended}, and its output is there: {is_there}; rm of an unknown id exited {unknown}; resume of an ended cluster {resume}")

run(steps)
PY
