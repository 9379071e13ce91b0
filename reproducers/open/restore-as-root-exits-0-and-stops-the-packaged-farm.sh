#!/bin/bash
# Known issue: `lockstep restore`, run by root on the store of a controller that has its own user, exits with 0 and leaves folders that the controller cannot write to: after a lost store no controller can lead again, and after an intact one the restored results are never deleted.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 runs the restore as the controller's user.
[ "$(id -u)" = 0 ] || { echo "harness: it needs root"; exit 2; }
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

AS_SERVICE = {"user": 64480, "group": 64480, "extra_groups": []}

def steps(farm):
    farm.env["HOME"] = farm.folder
    os.umask(0o022), os.chmod(".", 0o755), shutil.copy(BINARY, "lockstep")
    for folder in "controller", "notes":
        os.mkdir(folder), os.chown(folder, 64480, 64480)
    env = farm.env | {"XDG_STATE_HOME": f"{farm.folder}/notes", "LOCKSTEP_NEW_FARM": time.strftime("%F")}
    farm.started.append(subprocess.Popen(["./lockstep", "controller", "--listen", farm.address, "--data", "controller"], env=env, **AS_SERVICE))
    farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a")
    until(lambda: farm.get("hosts"), 30, "the host")
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    farm.must("run", "e.toml"), farm.must("backup", "--data", "controller", "backup")
    shutil.rmtree("controller/objects", ignore_errors=True)
    line = ["./lockstep", "restore", "--data", "controller", "backup"]
    restored = subprocess.run(line, env=env, capture_output=True, text=True, timeout=100, **(AS_SERVICE if CONTROL else {}))
    if restored.returncode:
        done(0 if restored.returncode == 2 and not CONTROL else 2, f"the restore is refused: {restored.stderr.strip()[-200:]}")
    time.sleep(6)
    ran = farm.command("run", "e.toml", seconds=20)
    done(int(ran.returncode != 0), f"the restore exits with 0, and the next `run` with {ran.returncode}: {ran.stderr.strip()[:150]}")

run(steps)
PY
