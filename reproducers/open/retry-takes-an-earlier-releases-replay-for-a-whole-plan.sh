#!/bin/bash
# Known issue: A folder that 0ff946fc wrote with `replay` or `collect ID` looks like that of a plain run, so `retry` takes its faults for the whole plan, and can say `fixed` though a fault that a shrink dropped still fails. Retry the original folder, or make the failure again.
# Such a folder is today's without its plan.json. CONTROL=1 keeps that file.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache XDG_STATE_HOME=$T/state
cat > plain.toml <<'END'
seed = 1
date = "2027-01-01T00:00:00Z"
computing = "free"
vars = { most = 5 }
member = [{ name = "m", verdict = true, command = ["bash", "-c",
    "exec 3< <(sleep 99); for n in $(seq 50); do read -t 1 -u 3; if echo > /f$n; then bad=0; else ((++bad < {most})) || exit 1; fi; done"] }]
fault = [{ at = "1s", disk = { member = "m", full = true } }, { at = "9s", disk = { member = "m" } }]
END
cat plain.toml - > e.toml <<'END'
sweep = [{ count = 1, faults = 1, members = ["m"], actions = ["full"], gap = ["12s", "13s"], lasting = ["15s", "16s"] }]
END
"$LOCKSTEP_BIN" run e.toml
"$LOCKSTEP_BIN" shrink out/e.sweep-0 || exit 2
"$LOCKSTEP_BIN" replay shrunk/e.sweep-0
[ "$CONTROL" = 1 ] || rm replays/e.sweep-0/plan.json || exit 2
"$LOCKSTEP_BIN" retry replays/e.sweep-0 plain.toml --set most=12 --runs 3
case $? in 0) echo "the sweep's fault still fails, and it was called fixed"; exit 1;; 1 | 3) exit 0;; *) exit 2;; esac
