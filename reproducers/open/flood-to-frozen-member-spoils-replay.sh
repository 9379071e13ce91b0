#!/bin/sh
# Known issue: Past 16 MiB sent to a frozen member, replays differ.
# Expects: a run replays exactly, or its report says why not (B10, R1), and with free computing one seed and date give one digest on
# any placement (T13). Plain use, default settings, one host: one member streams UDP to another, a third sends it heartbeats,
# and it is frozen for 10 s.
# The agent keeps 16 MiB for a frozen member and drops the rest. It fills that in the order in which it hears of the packets, which
# is a sender at a time at each window's end, and the host's tick ends windows. So what is kept differs from run to run.
# CONTROL=1 thaws the member after 2 s, before 16 MiB have come.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > stream.py <<'T'
import socket, sys, time
s, beats = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
if sys.argv[1] == "sink":
    s.bind(("", 9)); beats.bind(("", 10))
    while time.monotonic() < 11.5: print(beats.recv(99))
elif sys.argv[1] == "0":
    while True: s.sendto(b"x" * 8000, ("10.0.0.1", 9)); time.sleep(.002)
else:
    for nth in range(999): s.sendto(b"%d" % nth, ("10.0.0.1", 10)); time.sleep(.05)
T
thaw=11s; [ "$CONTROL" = 1 ] && thaw=3s
cat > e.toml <<T
[[member]]
name = "sink"
files = { "/stream.py" = "stream.py" }
command = ["python3", "/stream.py", "sink"]
verdict = true
[[member]]
name = "source"
count = 2
files = { "/stream.py" = "stream.py" }
command = ["python3", "/stream.py", "{index}"]
[[fault]]
at = "1s"
freeze = "sink"
[[fault]]
at = "$thaw"
thaw = "sink"
T
timeout 40 "$LOCKSTEP_BIN" --json run e.toml --repeat 10 --out out > run.json || { echo "the run itself did not pass"; exit 2; }
[ "$(grep -c '"not_replayable":null' run.json)" = 10 ] || { echo "the reports do not call all 10 runs replayable here"; exit 2; }
timeout 30 "$LOCKSTEP_BIN" --json replay out --out replays > replay.json 2> replay.err; code=$?
differed=$(grep -c '"differed":true' replay.json)
for spread in 1 1 1 3; do
    timeout 15 "$LOCKSTEP_BIN" --json run e.toml --computing free --seed 1 --date 2027-01-01T00:00:00Z --hosts 3 --spread $spread --out free |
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
