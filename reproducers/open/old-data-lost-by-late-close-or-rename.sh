#!/bin/sh
# Known issue: A close, rename or unlink makes data unsafe past the promised 40 s.
# Three files are written and not flushed. After 39 s one is closed (it was opened with O_TRUNC), one is renamed over another, and one is
# removed. The power fails at 44 s. Expected: whichever of them is there has its data (D3: unflushed data is safe after 40 s), as on
# ext4 under Linux 6.1. CONTROL=1 leaves out the close, the rename and the removal.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os, time
from lockstep_guest import fault
DATA = b"x" * 10000
os.chdir("/var")
if not os.path.exists("second-boot"):
    for name in "second-boot closed renamed target removed".split(): open(name, "w").close()
    log = os.open("closed", os.O_WRONLY | os.O_TRUNC)
    os.sync()
    os.write(log, DATA)
    for name in "renamed", "removed":
        with open(name, "ab") as file: file.write(DATA)
    time.sleep(39)
    if os.environ["CONTROL"] != "1":
        os.close(log); os.rename("renamed", "target"); os.unlink("removed")
    time.sleep(5)
    fault(restart="m", lose_unsynced=True)
names = ["closed", "renamed" if os.path.exists("renamed") else "target"] + ["removed"] * os.path.exists("removed")
lost = [f"{name} has {os.path.getsize(name)} bytes" for name in names if open(name, "rb").read() != DATA]
print("WRONG: 44 s after 10000 bytes were written to each, " + ", ".join(lost) if lost else "RIGHT: all data was safe after 40 s")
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
