#!/bin/bash
# Known issue: Once one team's uploads have filled the store, deleting every batch frees none of that room, and other teams' runs wait without end to store their results.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves 20 MiB of the store free.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
[ -n "$LOCKSTEP_BIN" ] && [ -f "$LOCKSTEP_TREE/reproducers/nodes.py" ] || { echo "it needs LOCKSTEP_BIN and LOCKSTEP_TREE"; exit 2; }
[ "$(id -u)" = 0 ] && flags=-m || flags=-rm
unshare $flags true || { echo "it needs a mount namespace"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare $flags python3 - <<'END'
import os, shutil, subprocess
from nodes import CONTROL, COULD_NOT_RUN, done, run

def steps(farm):
    os.mkdir("controller")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "disk", "controller"]).returncode:
        done(COULD_NOT_RUN, "it cannot mount a tmpfs")
    free = lambda: shutil.disk_usage("controller").free
    try:
        farm.start()
        red, blue = (["--token", farm.must("token", "create", "--team", team)] for team in ["red", "blue"])
        open("red.toml", "w").write('[[member]]\nname = "m"\ncommand = ["true"]\nfiles = { "/data" = "data" }\nverdict = true\n')
        open("blue.toml", "w").write('[[member]]\nname = "m"\ncommand = ["head", "-c", "4000000", "/dev/urandom"]\nverdict = true\n')
        left, batches = (20 if CONTROL else 1) << 20, []
        while free() - left > 1 << 20 and len(batches) < 10:
            open("data", "wb").write(os.urandom(min(30 << 20, free() - left)))
            batches.append(f"build-{len(batches)}")
            if farm.command("run", "red.toml", "--batch", batches[-1], *red, seconds=10).returncode:
                break
        for batch in batches:
            farm.command("cancel", batch, "--delete", *red, seconds=10)
        kept, ran = len(farm.get("batches")), farm.command("run", "blue.toml", *blue, seconds=40)
        state = f"with {kept} of {len(batches)} batches left, the store has {free() >> 10} KiB free"
    finally:
        subprocess.run(["umount", "--lazy", "controller"])
    said = (ran.stdout if ran.returncode == 0 else ran.stderr).strip().splitlines()[-1]
    done(0 if ran.returncode == 0 else 1 if "No space" in ran.stderr else COULD_NOT_RUN, f"{state}; the other team's run: {said}")

run(steps)
END
