#!/bin/sh
# Known issue: An overlay that goes with its namespace is never flushed.
# A process mounts an overlay in a mount namespace of its own, writes a file there and exits, which is the overlay's last unmount.
# Expected: the file survives a power loss (D2 and the disk manual: an overlay's last unmount flushes everything), as on Linux 6.1.
# The same holds for `umount -l` followed by the last close. CONTROL=1 unmounts with a plain `umount`.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os, subprocess
from lockstep_guest import fault
os.chdir("/var")
MOUNT = "mount -t overlay o -o lowerdir=/var/lower,upperdir=/var/upper,workdir=/var/work /var/merged"
control = os.environ["CONTROL"] == "1"
if not os.path.exists("lower"):
    for name in "lower upper work merged".split(): os.mkdir(name)
    os.sync()
    subprocess.run(["unshare", "-m", "sh", "-ec", f"{MOUNT}; echo kept > merged/by-exit" + "; umount merged" * control], check=True)
    fault(restart="m", lose_unsynced=True)
if not os.path.exists("third-boot"):
    open("third-boot", "w").close()
    os.sync()
    end = "exec 3>&-; umount merged" if control else "umount -l merged; exec 3>&-"
    subprocess.run(["sh", "-ec", f"{MOUNT}; exec 3> merged/by-lazy-unmount; echo kept >&3; {end}"], check=True)
    fault(restart="m", lose_unsynced=True)
lost = [n for n in ("by-exit", "by-lazy-unmount") if not os.path.exists("upper/" + n) or open("upper/" + n).read() != "kept\n"]
print(f"WRONG: lost after the overlay's last unmount: {lost}" if lost else "RIGHT: the last unmount flushed the files")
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
