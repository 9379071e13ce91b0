#!/bin/sh
# Known issue: After a power loss undoes a folder's rename, a mount there looks empty.
# A power loss undoes the rename of a folder, and after the reboot the program renames it again. Expected: what is mounted inside moves
# with it, and a process that is inside it gets its true path from getcwd and its true parent from `..` (G1, K2, D4).
# CONTROL=1 leaves out the rename before the power loss.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os, subprocess
from lockstep_guest import fault
if not os.path.exists("/var/data"):
    os.makedirs("/var/data/staging/volume"); os.makedirs("/var/archive"); os.sync()
    if os.environ["CONTROL"] != "1": os.rename("/var/data/staging", "/var/data/live")
    fault(restart="m", lose_unsynced=True)
os.chdir("/var/data/staging")
subprocess.run("mount -t tmpfs t volume && echo x > volume/file", shell=True, check=True)
wrong = []
os.rename("/var/data/staging", "/var/data/live")
if os.listdir("/var/data/live/volume") != ["file"]: wrong.append("the mounted volume is empty under its new path")
os.rename("/var/data/live", "/var/archive/old")
if os.getcwd() != "/var/archive/old": wrong.append(f"getcwd gives {os.getcwd()} in /var/archive/old")
if not os.path.samefile("..", "/var/archive"): wrong.append("`..` is the wrong folder")
print("WRONG: " + "; ".join(wrong) if wrong else "RIGHT: the folder moved with its mount and its occupant")
END
cat > "$d/e.toml" <<END
limit = "1h"
real_limit = "60s"
guest_faults = true
[[member]]
name = "m"
command = ["python3", "-u", "/app/a.py"]
env = { PYTHONPATH = "/run/lockstep", CONTROL = "${CONTROL:-0}" }
files = { "/app" = "app" }
verdict = true
END
timeout 110 "$LOCKSTEP_BIN" run "$d/e.toml" --out "$d/out" > "$d/log" 2>&1
status=$?
said=$(grep -h '^RIGHT\|^WRONG' "$d"/out/*/m.stdout 2>/dev/null | tail -n 1)
case "$status $said" in
"0 RIGHT"*) printf '%s\n' "$said"; exit 0 ;;
*" WRONG"*) printf '%s\n' "$said"; exit 1 ;;
esac
cat "$d/log"
if grep -q '^CLUSTER-FAILED' "$d/log"; then
    echo "WRONG: the cluster failed:$(sed -n 2,3p "$d/log" | tr -s ' \n' ' ')"; exit 1
fi
if grep -q 'out of memory' "$d/log"; then
    echo "WRONG:$(grep -m 1 'out of memory' "$d/log" | tr -s ' ')"; exit 1
fi
echo "harness: the guest gave no answer"; exit 2
