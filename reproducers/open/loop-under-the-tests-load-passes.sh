#!/bin/bash
# Known issue: If a service crashes only on the tests' requests, a run can pass while that service is in a crash loop and a random fault is active.
# CONTROL=1 plans the same fault in the file. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
drawn=true; [ "$CONTROL" = 1 ] && drawn=false
cat > server.py <<'END'
import socket
socket.create_server(("", 80)).accept()
assert False
END
cat > e.toml <<END
seed = 1
date = "2027-01-01T00:00:00Z"
computing = "free"
fork_at = "0s"
member = [
    { name = "server", command = ["python3", "/server.py"], files = { "/server.py" = "server.py" }, restart = "always" },
    { name = "other", command = ["sleep", "1d"] },
    { name = "tests", command = ["bash", "-c", "for n in {1..600}; do sleep 0.1; : > /dev/tcp/server/80; done; true"], verdict = true },
]
fault = [{ at = "1s", freeze = "other", drawn = $drawn }]
END
"$LOCKSTEP_BIN" run e.toml > log
cat log
grep -q 'server keeps exiting' log && exit 0
grep -q '^pass' log && [ "$(grep -c AssertionError out/*/server.stderr)" -ge 3 ] && exit 1
exit 2
