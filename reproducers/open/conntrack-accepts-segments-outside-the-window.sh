#!/bin/bash
# Known issue: Conntrack accepts segments outside the window.
# Expects: connection tracking works unchanged, and gives Linux's verdicts (N8, B9). A firewall misses 32 MB of a connection, as it
# does while traffic takes another route; here a `notrack` rule stands for that. On Linux the later segments are outside the window
# that it knows, so `ct state invalid drop` drops them and the connection hangs. That is the well-known fault of asymmetric routes.
# CONTROL=1 sets nf_conntrack_tcp_be_liberal, and expects the data to come. On Linux it runs in a network namespace of its own.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
export PATH=$PATH:/usr/sbin; cat > a.py <<'E'
import os, socket, subprocess, time
def run(*words): subprocess.run(words, check=True)
control = os.environ["CONTROL"] == "1"
run("ip", "link", "set", "lo", "up")
run("nft", "add table ip t; add chain ip t raw { type filter hook output priority -300; }; add chain ip t in { type filter hook input priority 0; }; add rule ip t in ct state invalid drop")
if control: open("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", "w").write("1")
server = socket.create_server(("127.0.0.1", 0)); a = socket.create_connection(server.getsockname()); b = server.accept()[0]
def carry(size):
    a.sendall(b"x" * size)
    while size: size -= len(b.recv(size))
carry(100); time.sleep(.3); run("nft", "add rule ip t raw notrack")
for _ in range(1000): carry(32000)
time.sleep(.3); run("nft", "flush chain ip t raw"); b.settimeout(2)
try: carry(100); came = True
except TimeoutError: came = False
print("RIGHT:" if came == control else "WRONG:", "a segment 32 MB past the tracked window was", "accepted" if came else "dropped as invalid")
E
linux=$(timeout 60 unshare -rn python3 a.py 2>&1 | tail -n 1); echo "Linux: $linux"
case $linux in RIGHT*) ;; *) echo "harness: the program is not right on this Linux"; exit 2;; esac
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["python3", "/a.py"]
env = { CONTROL = "$CONTROL" }
files = { "/a.py" = "a.py" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
