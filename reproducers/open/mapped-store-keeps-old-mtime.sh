#!/bin/sh
# Known issue: A mapped store changes a file and not its times.
# A file is changed through a shared mapping, which is then unmapped. Ten seconds later it is changed through a new mapping. Expected:
# its modification time moves, as on Linux, so that make, git, rsync and caches see the change (G1; the disk manual: "A file that a guest
# changes is stamped in cluster time"). CONTROL=1 flushes the file between the two changes.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import mmap, os, time
def store(byte):
    with open("/var/table", "r+b") as file, mmap.mmap(file.fileno(), 0) as view: view[0] = byte
    status = os.stat("/var/table")
    return status.st_mtime, status.st_ctime
with open("/var/table", "wb") as file: file.write(bytes(4096))
before = store(1)
if os.environ["CONTROL"] == "1": os.sync()
time.sleep(10)
after = store(2)
if after[0] > before[0] + 9: print("RIGHT: the modification time moved")
else: print(f"WRONG: the contents changed 10 s later, and mtime moved by {after[0] - before[0]} s and ctime by {after[1] - before[1]} s")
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
