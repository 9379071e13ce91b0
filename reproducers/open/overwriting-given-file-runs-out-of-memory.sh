#!/bin/sh
# Known issue: So do scattered overwrites of a file from `files`.
# A member with 128 MiB of memory and of disk is given a database of 700 MiB in `files`, and changes one page in sixteen: 44 MiB. Expected: it passes
# (D6 and the disk manual: "Of a file of the base, only the pages that were changed count"; G7, B9). CONTROL=1 changes as many pages, side by side.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os
fd, step = os.open("/app/db", os.O_RDWR), 4096 if os.environ["CONTROL"] == "1" else 65536
for count in range(700 * 16): os.pwrite(fd, b"x", count * step)
for _ in range(20_000_000): pass
print("RIGHT: the pages were changed")
END
truncate -s 700M "$d/app/db" || exit 2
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
memory = "128MiB"
disk = "128MiB"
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
