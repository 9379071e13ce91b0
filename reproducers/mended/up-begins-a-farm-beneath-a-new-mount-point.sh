#!/bin/bash
# Expects: `up` begins no farm beneath a mount point that was made anew, though its marker files are gone.
# The mount is in a namespace of its own. CONTROL=1 keeps the marker files.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare -m $([ "$UID" = 0 ] || echo -r) python3 -B - <<'PY'
import contextlib, shlex
from pathlib import Path
from nodes import *

def steps(farm):
    def serves():
        with contextlib.suppress(FileNotFoundError):
            farm.env |= dict(word.split("=", 1) for word in shlex.split(Path("mount/farm/env").read_text()) if "=" in word)
        return farm.get("batches") is not None

    def up():
        """Runs `up` until it serves or gives up, and says whether it served."""
        process = farm.spawn("up", "--data", "mount/farm", "--listen", farm.address)
        until(lambda: process.poll() is not None or serves(), 25)
        served = serves()
        if served:
            farm.must("run", "e.toml")
        process.terminate()
        process.wait()
        return served

    farm.env |= dict.fromkeys(["HOME", "XDG_STATE_HOME"], f"{farm.folder}/notes")
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n')
    os.mkdir("notes"); os.mkdir("mount"); os.mkdir("disk")
    subprocess.run(["mount", "--bind", "disk", "mount"], check=True)
    farm.env["LOCKSTEP_NEW_FARM"] = time.strftime("%F")
    if not up():
        done(COULD_NOT_RUN, "harness: the first farm did not start")
    del farm.env["LOCKSTEP_NEW_FARM"]
    subprocess.run(["umount", "--lazy", "mount"], check=True)
    if not CONTROL:
        shutil.rmtree("notes"); os.mkdir("notes"); os.rmdir("mount"); os.mkdir("mount")
    if up():
        done(1, "a new farm accepted a batch beneath the bare mount point")
    done(0, "nothing was served beneath the bare mount point")

run(steps)
PY
