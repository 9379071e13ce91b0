#!/bin/bash
# Known issue: A JUnit file that came in with `files` or a mount counts as the run's own, so its old failures are the cause if the driver dies before it writes another.
# CONTROL=1 leaves the old file out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
mkdir app
[ "$CONTROL" = 1 ] || echo '<testsuite><testcase name="old"><failure message="last week"/></testcase></testsuite>' > app/junit.xml
cat > e.toml <<'END'
member = [{ name = "m", command = ["sh", "-c", "echo cannot reach db; exit 4"], files = { "/app" = "app" }, results = ["/app/junit.xml"], verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml
case $("$LOCKSTEP_BIN" failures out --json) in *"last week"*) exit 1;; *"cannot reach db"*) exit 0;; *) exit 2;; esac
