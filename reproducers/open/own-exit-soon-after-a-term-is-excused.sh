#!/bin/bash
# Known issue: A command that handles a fault's `TERM`, `INT` or `QUIT`, and within 90 s exits with 128 plus that signal for a reason of its own, does not fail its episode.
# That looks just like a slow shutdown. CONTROL=1 leaves the fault out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > e.toml <<'END'
[[member]]
name = "server"
command = ["python3", "-c", "import signal, sys, time; signal.signal(signal.SIGTERM, lambda *_: print('not now')); time.sleep(60); sys.exit(143)"]
[[member]]
name = "driver"
command = ["sleep", "200"]
verdict = true
END
[ -n "$CONTROL" ] || printf '[[fault]]\nat = "5s"\nsignal = { member = "server", process = "python3", signal = "TERM" }\n' >> e.toml
timeout 60 "$LOCKSTEP_BIN" run e.toml
case $? in 0) echo "the server's own exit was excused"; exit 1;; 1) exit 0;; *) exit 2;; esac
