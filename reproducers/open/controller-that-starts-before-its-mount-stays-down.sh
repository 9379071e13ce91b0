#!/bin/bash
# Known issue: A controller whose `--objects` is a folder on a share that is not mounted yet exits with 2, and the packaged unit never starts it again after that code, so the farm stays down when the share is back.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has the store be the mount point itself, which is waited for.
unshare --user true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def steps(farm):
    farm.env["HOME"] = farm.folder
    controller = ["controller", "--listen", farm.address, "--objects", "share" if CONTROL else "share/farm"]
    first = farm.spawn(*controller)
    until(lambda: farm.get("hosts") == [], 30, "the farm")
    first.terminate(), first.wait()
    os.rename("share", "server"), os.mkdir("share", 0o555)
    # In a user namespace even root must heed a folder's mode.
    second = subprocess.Popen(["unshare", "--user", BINARY, *controller], env=farm.env, stderr=open("log", "w"))
    farm.started.append(second)
    time.sleep(3)
    os.rename("server", "share")
    serves = until(lambda: farm.get("hosts") == [], 12)
    unit = Path(os.environ["LOCKSTEP_TREE"], "packaging/systemd/lockstep-controller.service").read_text()
    is_final = f"RestartPreventExitStatus={second.poll()}" in unit
    done(int(not serves and (is_final or second.poll() is None)), "it serves once the share is back" if serves else f"it has exited with {second.poll()}: {Path('log').read_text().strip()[-120:]}")

run(steps)
PY
