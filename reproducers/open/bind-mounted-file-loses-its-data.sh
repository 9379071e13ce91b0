#!/bin/sh
# Known issue: A bind-mounted file reads as empty once its source is replaced, and later writes vanish.
# A file is bind-mounted, as container runtimes do for a single-file volume, a ConfigMap's subPath or /etc/hosts. Its source is then replaced by a
# rename. There is no fault. Expected: as on Linux, the mount goes on showing the old file, and what is written through it can be read back
# (G1, K2, D1). CONTROL=1 leaves the source in place.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/app/a.py" <<'END'
import os, subprocess
os.chdir(os.environ.get("WHERE", "/var"))
def write(path, text, mode="w"):
    with open(path, mode) as file: file.write(text)
write("source", "version 1\n"); write("mounted", "")
subprocess.run(["mount", "--bind", "source", "mounted"], check=True)
if os.environ["CONTROL"] != "1":
    write("draft", "version 2\n"); os.rename("draft", "source")
first = open("mounted").read()
write("mounted", "a new line\n", "a")
second = open("mounted").read()
right = (first, second) == ("version 1\n", "version 1\na new line\n")
print(f"{'RIGHT' if right else 'WRONG'}: the mounted file reads {first!r}, and after an append {second!r}")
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
