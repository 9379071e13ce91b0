#!/bin/sh
# Known issue: After a freeze, warps pass a flush that is in flight, against the brief.
# Expects: no warp happens while a disk write is in flight, and such cycles are declined (B4, T4, T5; "each flush takes that long,
# and is in flight meanwhile, so that time is not skipped").
# Plain use of two faults: a member with a slow disk is frozen for a moment in the middle of a flush. Warps pass the flush while it
# is frozen, and after the thaw the member itself warps over all the rest of it. CONTROL=1 leaves out the freeze and the thaw.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > e.toml <<'T'
[[member]]
name = "db"
verdict = true
command = ["python3", "-uc", """
import os, time
time.sleep(1)
file = os.open('/f', os.O_CREAT | os.O_WRONLY); os.write(file, b'x')
began = time.monotonic_ns(); os.fsync(file); print(began, time.monotonic_ns())
"""]
[[fault]]
at = "0s"
disk = { member = "db", flush = "4s" }
T
[ "$CONTROL" = 1 ] || printf '[[fault]]\nat = "2s"\nfreeze = "db"\n[[fault]]\nat = "2.1s"\nthaw = "db"\n' >> e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml --keep-warps --out out > /dev/null || { echo "the run did not pass"; exit 2; }
python3 - <<'PY'
import json, sys
began, ended = map(int, open("out/e/db.stdout").read().split())
if began > 2e9: print("the flush began too late"); sys.exit(2)
warps = [json.loads(line) for line in open("out/e/warps.jsonl") if line.strip()]
inside = [(warp["from_ns"] / 1e9, warp["to_ns"] / 1e9) for warp in warps if warp["to_ns"] > began + 1e6 and warp["from_ns"] < ended - 1e6]
print(f"a flush was in flight from {began / 1e9:.3f} s to {ended / 1e9:.3f} s; warps inside it: {[(round(a, 3), round(b, 3)) for a, b in inside]}")
sys.exit(bool(inside))
PY
