#!/bin/bash
# Known issue: An old JUnit file counts as the run's own if its path in `results` leads through a link that is not part of the member's `files` or image.
# CONTROL=1 names the path without the link.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
mkdir app
echo '<testsuite><testcase name="old"><failure message="last week"/></testcase></testsuite>' > app/junit.xml
if [ "$CONTROL" = 1 ]; then folder=/run; else folder=/var/run; fi
cat > e.toml <<END
seed = 1
date = "2027-01-01T00:00:00Z"
member = [{ name = "m", command = ["sh", "-c", "echo cannot reach db; exit 4"], files = { "/run/app" = "app" }, results = ["$folder/app/junit.xml"], verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml
case $("$LOCKSTEP_BIN" failures out --json) in *"last week"*) exit 1;; *"cannot reach db"*) exit 0;; *) exit 2;; esac
