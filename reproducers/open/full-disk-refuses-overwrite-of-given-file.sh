#!/bin/sh
# Known issue: Under `full`, an overwrite of a file from `files` is refused.
# Under a `full` disk fault a program overwrites one byte of a file that came with the member's `files`. Expected: it works, since it
# needs no new block (D7: "Under `full`, new blocks get ENOSPC and overwrites work"). CONTROL=1 overwrites a copy that the guest made.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os, shutil
from lockstep_guest import fault
path = "/app/a.py"
if os.environ["CONTROL"] == "1": path = shutil.copy(path, "/var/copy")
fd = os.open(path, os.O_RDWR)
os.sync()
fault(disk={"member": "m", "full": True})
try: os.pwrite(fd, b"i", 0); print("RIGHT: the overwrite worked")
except OSError as error: print(f"WRONG: overwriting the first byte of {path} gave {error}")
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
