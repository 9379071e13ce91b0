#!/bin/bash
# Known issue: Two bugs count as one failure if another thread of Java or Rust has printed a harmless exception in the second before each, since that is taken for their cause.
# Expects: a search lists two failures. After a restart, the server prints what the JVM does when a thread raises, and then exits for one of two reasons.
# CONTROL=1 leaves the thread out.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
cat > e.toml << END
fork_at = "1s"
sweep = [{ actions = ["relaunch"], faults = 1 }]

[[member]]
name = "server"
command = ["sh", "-c", '''
[ -e /booted ] || { touch /booted; sleep 9999; }
[ ${CONTROL:-0} = 1 ] || printf 'Exception in thread "metrics" java.lang.ArithmeticException\n\tat Metrics.run(Metrics.java:7)\n'
shuf -n 1 -e 'lost a write' 'two leaders'
exit 1''']

[[member]]
name = "judge"
command = ["sleep", "60"]
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" search e.toml --for 15s --jobs 2 --json > found.json
python3 -c '
import json
findings = json.load(open("found.json"))["findings"]
print([(each["failure"]["message"], each["count"]) for each in findings])
exit(0 if len(findings) == 2 else 11 if len(findings) == 1 and findings[0]["count"] >= 10 else 2)'
case $? in 0) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
