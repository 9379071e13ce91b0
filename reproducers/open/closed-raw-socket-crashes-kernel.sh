#!/bin/sh
# Known issue: After `ping -I` or `traceroute`, the next ICMP message or `netstat` panics the guest kernel.
# Expects: ICMP works on raw sockets (promise N6), and nothing that a program does in the ordinary way fails the cluster.
# A program binds a raw ICMP socket, as `busybox ping -I ADDRESS` and Go's icmp.ListenPacket do, and closes it. Later an ICMP message comes,
# here the refusal of a datagram to a closed port. The kernel must not crash, and must not hand the message to another socket.
# CONTROL=1 does not bind the raw socket.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import socket as S, sys, time
sender = S.socket(type=S.SOCK_DGRAM)
with S.socket(S.AF_INET, S.SOCK_RAW, S.IPPROTO_ICMP) as raw:
    if sys.argv[2] != "1": raw.bind(("0.0.0.0", 0))
if sys.argv[1] == "stray":
    server = S.socket(type=S.SOCK_DGRAM); server.bind(("", 5000)); server.settimeout(1)
sender.sendto(b"anybody?", ("127.0.0.1", 9))
if sys.argv[1] == "stray":
    try: sys.exit(f"a UDP socket got what nobody sent to it: {server.recvfrom(99)}")
    except TimeoutError: pass
PY
for case in crash stray; do
    printf '[[member]]\nname = "m"\ncommand = ["python3", "/m.py", "%s", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' $case "${CONTROL:-0}" > $case.toml
done
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run crash.toml stray.toml --real-limit 30s --out out && { echo "both episodes passed"; exit 0; }
crash=no; stray=no
grep -q "kernel hit a bug" out/crash/report.json && crash=yes
grep -q "nobody sent" out/stray/m.stderr && stray=yes
echo "the guest kernel crashed: $crash; a UDP socket got an ICMP message as data: $stray"
[ $crash$stray = nono ] && exit 2
exit 1
