#!/bin/bash
# An episode that looks for a file in a host folder of mode 711, after trying to list that, must get its verdict.
# CONTROL=1 gives the folder the mode 755.
[ "$(id -u)" = 0 ] && unshare --mount true || { echo "could not run: it needs root, for each host's own mounts"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'END'
import glob, json, os, signal, subprocess, time
from pathlib import Path
from nodes import BINARY, CONTROL, done, run, until

def host(farm, name, programs, server=None):
    os.makedirs(f"{name}.bin", exist_ok=True)
    for program, text in programs.items():
        Path(f"{name}.bin/{program}").write_text(text)
        os.chmod(f"{name}.bin/{program}", 0o755)
    agent = [BINARY, "agent", "--name", name, "--listen", "127.0.0.1:0", "--data", name]
    mount = f'mount --bind {name}.bin /usr/local/sbin && exec "$@"'
    env = farm.env | ({"LOCKSTEP_SERVER": f"http://{server}"} if server else {})
    farm.started.append(subprocess.Popen(["unshare", "--mount", "sh", "-c", mount, "sh", *agent], env=env, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return farm.started[-1]

def steps(farm):
    farm.spawn("controller", "--listen", farm.address, "--data", "controller", "--audit", "0")
    for name in "abc":
        os.makedirs(f"{name}.bin/x")
        os.chmod(f"{name}.bin/x", 0o755 if CONTROL else 0o711)
        host(farm, name, {"x/f": ""})
    until(lambda: [it["state"] for it in farm.get("hosts") or []] == ["up"] * 3, 60, "the hosts")
    Path("e.toml").write_text('[[member]]\nname = "test"\nverdict = true\ncommand = ["sh", "-c", "find /usr/local/sbin; test -e /usr/local/sbin/x/f; true"]\n')
    got = farm.command("run", "e.toml", "--batch", "x", seconds=40)
    done(int(got.returncode != 0), f"exit {got.returncode}; {got.stdout.strip()[:100]}; waiting for: {farm.get('batches/x')['waiting_for']}")

run(steps)
END
