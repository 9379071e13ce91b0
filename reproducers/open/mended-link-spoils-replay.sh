#!/bin/sh
# Known issue: A link that is faulted, mended and faulted again makes replays differ, under the defaults.
# Expects: a run replays exactly, or its report says why not (B10, R1), and with free computing one seed and date give one digest on
# any placement (T13). Plain use, default settings, one host: a link is made slow, is put right, and later is made lossy.
# A link that has been put right keeps its dice. Its packets go through the post, and only those that the agent happens to
# deliver itself (at a window's end, which the host's tick decides) throw the dice. So later losses differ from run to run.
# CONTROL=1 leaves out the first two faults.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > ping.py <<'T'
import socket, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if sys.argv[1] == "serve":
    s.bind(("", 9))
    while True: s.sendto(*s.recvfrom(99))
s.settimeout(.05); time.sleep(.2)
while time.monotonic() < 12:
    s.sendto(b"x", ("b", 9))
    try: s.recv(99)
    except TimeoutError: print("lost at", time.monotonic(), flush=True)
    time.sleep(.001)
T
cat > e.toml <<'T'
[[member]]
name = "a"
files = { "/ping.py" = "ping.py" }
command = ["python3", "/ping.py", "ask"]
verdict = true
[[member]]
name = "b"
files = { "/ping.py" = "ping.py" }
command = ["python3", "/ping.py", "serve"]
[[fault]]
at = "10s"
link = { from = "a", to = "b", loss = 0.2 }
T
[ "$CONTROL" = 1 ] || cat >> e.toml <<'T'
[[fault]]
at = "1s"
link = { from = "a", to = "b", latency = "10ms" }
[[fault]]
at = "2s"
link = { from = "a", to = "b" }
T
timeout 30 "$LOCKSTEP_BIN" --json run e.toml --repeat 10 --out out > run.json || { echo "the run itself did not pass"; exit 2; }
[ "$(grep -c '"not_replayable":null' run.json)" = 10 ] || { echo "the reports do not call all 10 runs replayable here"; exit 2; }
timeout 30 "$LOCKSTEP_BIN" --json replay out --out replays > replay.json 2> replay.err; code=$?
differed=$(grep -c '"differed":true' replay.json)
for spread in 1 1 1 2; do
    timeout 15 "$LOCKSTEP_BIN" --json run e.toml --computing free --seed 1 --date 2027-01-01T00:00:00Z --hosts 2 --spread $spread --out free |
        grep -o '"digest":"[^"]*"'
done > digests
[ "$(wc -l < digests)" = 4 ] || { echo "a free run gave no digest"; exit 2; }
digests=$(sort -u digests | wc -l)
if [ "$differed" -gt 0 ] || [ "$digests" -gt 1 ]; then
    grep -o 'the replay differs[^"]*' replay.json | head -1
    echo "$differed of 10 replays differed though their reports call them replayable, and 4 free runs of one seed gave $digests digests"; exit 1
fi
[ $code = 0 ] || { cat replay.err; echo "replay exited with $code"; exit 2; }
echo "all 10 runs replayed exactly, and 4 free runs gave one digest"
