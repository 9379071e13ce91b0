#!/bin/sh
# Known issue: Five small differences in sockets, such as a hole that `sendmmsg` leaves in a stream.
# Expects: the listed socket features act as on Linux (promises N6, N8, G1). Each line that is printed is one that does not.
# CONTROL=1 runs each case without the feature that it is about.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.py <<'PY'
import ctypes, errno, socket as S, struct, subprocess, sys, threading, time
on = sys.argv[1] != "1"
def drain(s):
    s.setblocking(False); count = 0
    try:
        while s.recv(9): count += 1
    except BlockingIOError: return count
def error_of(call):
    try: call()
    except OSError as e: return errno.errorcode.get(e.errno)
def rule(text): subprocess.run(["iptables", *text.split()], check=True)

# A batch on a stream ends at the first message that went only in part. Else the stream has a hole.
a, b = S.socketpair(); got = bytearray()
if on: a.setsockopt(S.SOL_SOCKET, S.SO_SNDTIMEO, struct.pack("qq", 1, 0))
def read():
    time.sleep(1.5)
    while more := b.recv(1 << 16): got.extend(more)
reader = threading.Thread(target=read); reader.start()
parts = [ctypes.create_string_buffer(letter * 500_000, 500_000) for letter in (b"A", b"B")]
vectors = [ctypes.create_string_buffer(struct.pack("QQ", ctypes.addressof(part), len(part))) for part in parts]
batch = ctypes.create_string_buffer(b"".join(struct.pack("16xQQ32x", ctypes.addressof(v), 1) for v in vectors))
ctypes.CDLL(None).sendmmsg(a.fileno(), batch, 2, 0); a.close(); reader.join()
if b"B" in got and got.count(b"A") < 500_000: print(f"sendmmsg left out {500_000 - got.count(b'A')} bytes in the middle of a stream")

# With SO_REUSEADDR alone, the UDP socket that was bound last gets all.
sockets = [S.socket(type=S.SOCK_DGRAM) for _ in range(1 + on)]
for s in sockets: s.setsockopt(S.SOL_SOCKET, S.SO_REUSEADDR, 1); s.bind(("127.0.0.1", 5000))
for _ in range(100): S.socket(type=S.SOCK_DGRAM).sendto(b"x", ("127.0.0.1", 5000))
if (count := drain(sockets[-1])) < 100: print(f"the UDP socket that was bound last got {count} of 100 datagrams")

# One sender's unread datagrams do not use up another's buffer.
server, big, small = (S.socket(S.AF_UNIX, S.SOCK_DGRAM) for _ in range(3)); server.bind("\0log")
for _ in range(2 * on): big.sendto(bytes(150_000), "\0log")
if why := error_of(lambda: small.sendto(b"x", S.MSG_DONTWAIT, "\0log")): print(f"a Unix datagram got {why}, since another sender had two unread")

# A REJECT rule ends a connect at once, whatever its code.
rule("-A INPUT -p tcp --dport 81 -j REJECT" + " --reject-with icmp-host-unreachable" * on); began = time.monotonic()
error_of(lambda: S.create_connection(("127.0.0.1", 81), 10))
if (took := time.monotonic() - began) > 2: print(f"a connect that was rejected with host-unreachable took {took:.0f} s")

# A connection that gives up reports the last ICMP error that it met.
listener = S.create_server(("127.0.0.1", 82)); c = S.create_connection(("127.0.0.1", 82))
c.setsockopt(S.IPPROTO_TCP, S.TCP_USER_TIMEOUT, 2000); rule("-A INPUT -p tcp --dport 82 -j " + ("REJECT" if on else "DROP")); c.send(b"x")
if (why := error_of(lambda: c.recv(1))) != ("ECONNREFUSED" if on else "ETIMEDOUT"): print(f"a rejected connection ended with {why}")
PY
printf '[[member]]\nname = "m"\ncommand = ["python3", "/m.py", "%s"]\nfiles = { "/m.py" = "m.py" }\nverdict = true\n' "${CONTROL:-0}" > e.toml
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "the episode itself did not pass"; exit 2; }
cat out/e/m.stdout
echo "$(wc -l < out/e/m.stdout) of 5 cases differ from Linux"
[ ! -s out/e/m.stdout ]
