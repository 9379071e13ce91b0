#!/bin/bash
# Known issue: Its entries escape the memory cap.
# Expects: a member that holds far more than its `memory` runs short of it, as a machine would (G7, B9). A member with 32 MiB tracks
# a million UDP flows, which take 256 MiB or more on Linux. It must be killed for memory, or entries must be refused.
# CONTROL=1 has the program keep a record of each flow instead.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
cat > a.py <<'E'
import os, socket, subprocess
control, kept, setting = os.environ["CONTROL"] == "1", [], "/proc/sys/net/netfilter/nf_conntrack_"
subprocess.run(["nft", "add table ip t; add chain ip t out { type filter hook output priority 0; }; add rule ip t out ct state new accept"], check=True)
open(setting + "max", "w").write("1048576"); open(setting + "udp_timeout", "w").write("600")
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.bind(("", 9))
for n in range(1000000):
    if control: kept.append(bytearray(256))
    else: s.sendto(b"", (f"127.{1 + (n >> 16)}.{n >> 8 & 255}.{n & 255}", 9))
print(open(setting + "count").read())
E
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
memory = "32MiB"
command = ["python3", "/a.py"]
env = { CONTROL = "$CONTROL" }
files = { "/a.py" = "a.py" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?; cat log
[ $status = 1 ] && grep -qi 'memory\|no buffer\|not permitted' log && { echo "it ran short of memory"; exit 0; }
[ $status = 0 ] || { echo "harness: run exited $status"; exit 2; }
count=$(head -n 1 out/e/m.stdout); echo "a member of 32 MiB held $count tracked connections"; ((count < 200000))
