#!/bin/bash
# `shrink` must end though a program that the failure missed in a listed folder has been installed since.
# CONTROL=1 does not list the folder.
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

LIST = "" if CONTROL else "ls /usr/local/sbin >/dev/null; "
EPISODE = f'''
[[member]]
name = "server"
command = ["redis-server", "--protected-mode", "no"]
[[member]]
name = "test"
command = ["sh", "-c", "{LIST}test -x /usr/local/sbin/optional; sleep 20; timeout 2 redis-cli -h server ping"]
verdict = true
[[fault]]
at = "5s"
kill = "server"
[[fault]]
at = "10s"
partition = [["server"], ["test"]]
lasting = "2s"
'''
def steps(farm):
    farm.spawn("controller", "--listen", farm.address, "--data", "controller", "--audit", "0")
    for name in "abc":
        host(farm, name, {"tool": ""})
    until(lambda: [it["state"] for it in farm.get("hosts") or []] == ["up"] * 3, 60, "the hosts")
    Path("e.toml").write_text(EPISODE)
    if farm.command("run", "e.toml").returncode != 1:
        done(2, "harness: the episode did not fail")
    for name in "abc":   # a program is installed on every host
        Path(f"{name}.bin/optional").write_text("")
    time.sleep(12)
    got = farm.command("shrink", "out/e", "--for", "20s", seconds=60)
    done(int(got.returncode not in (0, 1)), f"shrink exited with {got.returncode}: {(got.stdout.strip() or got.stderr.strip()).splitlines()[-1]}")

run(steps)
END
