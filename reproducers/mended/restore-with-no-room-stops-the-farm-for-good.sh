#!/bin/bash
# Expects: a restore that does not fit leaves the farm serving.
# CONTROL=1 has a larger disk.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare $([ "$UID" = 0 ] || echo --map-root-user) --mount python3 -B - <<'PY'
from pathlib import Path
from nodes import *

def on_a_small_disk(farm):
    store = ["--objects", "disk/objects"]
    Path("e.toml").write_text('[[member]]\nname = "m"\ncommand = ["sh", "-c", "head -c 750000 /dev/urandom | base64"]\nverdict = true\n')
    farm.start(*store)
    farm.must("run", "e.toml", "--batch", "monday", "--repeat", "12", "--brief")
    farm.must("backup", *store, "backup")
    farm.must("cancel", "monday", "--delete")
    farm.must("run", "e.toml", "--batch", "tuesday", "--repeat", "12", "--brief")
    used = shutil.disk_usage("disk")
    first = farm.command("restore", *store, "backup")
    ways_on = [["restore", *store, "backup"], ["restore", *store, "--as-it-is"], ["cancel", "tuesday", "--delete"]]
    codes = [farm.command(*words, seconds=15).returncode for words in ways_on if not until(lambda: farm.get("hosts"), 3)]
    if until(lambda: farm.get("hosts"), 10):
        done(0, f"`restore` exited {first.returncode}, and the farm serves")
    done(1, f"on a disk that was {used.used / used.total:.0%} full, `restore` gave {first.stderr.strip()!r}; another, `--as-it-is` and `cancel --delete` exit {codes}, and the farm serves nothing")

def steps(farm):
    farm.env["HOME"] = farm.folder
    os.mkdir("disk")
    if subprocess.call(["mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 22}m", "none", "disk"]):
        done(2, "harness: it cannot mount a small disk")
    try:
        on_a_small_disk(farm)
    finally:
        subprocess.call(["umount", "--lazy", "disk"])

run(steps)
PY
