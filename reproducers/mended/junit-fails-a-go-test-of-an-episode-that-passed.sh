#!/bin/bash
# Expects: JUnit has no failure for a Go test that was still running in an episode that passed.
# CONTROL=1 has only a `kill`.
set -u
L=${LOCKSTEP_BIN:?}
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state TMPDIR=$work
unset LOCKSTEP_SERVER
cannot() { tail -5 log 2>/dev/null; echo "could not run: $1"; exit 2; }
mkdir e
load() { cat > e/$1.toml <<E
fault = [{ at = "5s", $2 }]
member = [{ name = "load", command = ["sh", "-c", "[ -e /done ] && exit; : > /done; echo '=== RUN   TestLoad'; exec sleep 100"] },
  { name = "driver", command = ["sleep", "10"], verdict = true }]
E
}
load kill 'kill = "load"'
if [ "${CONTROL:-}" != 1 ]; then
    load signal 'signal = { member = "load", process = "sleep", signal = "TERM" }'
    load relaunch 'relaunch = "load"'
    cat > e/background.toml <<'E'
member = [{ name = "driver", command = ["sh", "-c", "(echo '=== RUN   TestLoad'; sleep 100) & sleep 10"], verdict = true }]
E
fi
timeout 60 "$L" run e --junit j.xml > log 2>&1 || cannot "they did not pass"
echo "$(tail -1 log); JUnit has $(grep -c '<failure' j.xml) failures"
grep -q '<failure' j.xml && exit 1
exit 0
