#!/bin/bash
# Known issue: If a path in `results` leads through a symbolic link, a JUnit file that the member booted with counts as the run's own, so its old failures are the cause if the driver dies before it writes another. Name the path without the link.
# CONTROL=1 does that.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
mkdir -p app/build; ln -s build app/reports
echo '<testsuite><testcase name="old"><failure message="last week"/></testcase></testsuite>' > app/build/junit.xml
if [ "$CONTROL" = 1 ]; then folder=build; else folder=reports; fi
cat > e.toml <<END
seed = 1
date = "2027-01-01T00:00:00Z"
member = [{ name = "m", command = ["sh", "-c", "echo cannot reach db; exit 4"], files = { "/app" = "app" }, results = ["/app/$folder/junit.xml"], verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml
case $("$LOCKSTEP_BIN" failures out --json) in *"last week"*) exit 1;; *"cannot reach db"*) exit 0;; *) exit 2;; esac
