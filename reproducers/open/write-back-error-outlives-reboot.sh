#!/bin/sh
# Known issue: `fsync` fails on a healthy disk after a reboot.
# The disk fails a file's background write-back, and then heals. The member is restarted, and the program opens the file, writes it and flushes it.
# Expected: the flush succeeds, since Linux keeps such an error only in memory (D7, G1, B9). CONTROL=1 leaves out the disk fault.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os, time
from lockstep_guest import fault
is_first = not os.path.exists("/var/wal")
fd = os.open("/var/wal", os.O_RDWR | os.O_CREAT)
if is_first:
    os.sync()
    os.write(fd, b"record")
    if os.environ["CONTROL"] != "1": fault(disk={"member": "m", "fail": 1.0})
    time.sleep(45)
    fault(disk={"member": "m"})
    fault(restart="m")
os.write(fd, b"record")
try: os.fsync(fd); print("RIGHT: the flush after the reboot succeeded")
except OSError as error: print(f"WRONG: after a reboot, on a healthy disk, the first fsync gave {error}")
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
