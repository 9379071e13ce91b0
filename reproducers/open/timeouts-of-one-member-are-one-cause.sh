#!/bin/bash
# Known issue: All timeouts of one member count as one cause, so `failures` does not call a new hang new beside an old one.
# The driver hangs at two different steps, and names each. CONTROL=1 has it exit with 1 there.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
end='sleep 1d'; [ "$CONTROL" = 1 ] && end='exit 1'
for step in election backup; do
    cat > e.toml <<END
limit = "1m"
[[member]]
name = "driver"
command = ["sh", "-c", "echo 'error: the $step is stuck' >&2; $end"]
verdict = true
END
    timeout 60 "$LOCKSTEP_BIN" run e.toml --out $step
    grep -q $step $step/e/driver.stderr || exit 2
done
case $("$LOCKSTEP_BIN" failures backup --against election --json | jq .new) in
    false) echo "a stuck backup is not new beside a stuck election"; exit 1;; true) exit 0;; *) exit 2;;
esac
