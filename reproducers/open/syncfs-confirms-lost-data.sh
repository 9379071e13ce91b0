#!/bin/sh
# Known issue: `syncfs` confirms data whose write-back had failed.
# A file is written, and the disk fails its background write-back. The disk then heals, and the program calls syncfs through a
# descriptor that was open all along. Expected: syncfs gives EIO, as on Linux 6.1, or else the data survives a power loss (D2: flushed
# data survives; D7: the next flush through each open descriptor gives EIO). CONTROL=1 leaves out the disk fault.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import ctypes, os, time
from lockstep_guest import fault
DATA = b"ledger " * 2000
if not os.path.exists("/var/second-boot"):
    open("/var/second-boot", "w").close()
    fd = os.open("/var/ledger", os.O_RDWR | os.O_CREAT)
    os.sync()
    os.write(fd, DATA)
    if os.environ["CONTROL"] != "1": fault(disk={"member": "m", "fail": 1.0})
    time.sleep(45)
    fault(disk={"member": "m"})
    if ctypes.CDLL(None).syncfs(fd) != 0:
        print("RIGHT: syncfs reported the failed write-back"); raise SystemExit
    fault(restart="m")
found = open("/var/ledger", "rb").read()
if found == DATA: print("RIGHT: syncfs returned 0, and the data survived")
else: print(f"WRONG: syncfs returned 0, but after a power loss {found.count(0)} of the file's {len(found)} bytes are zeroes")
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
