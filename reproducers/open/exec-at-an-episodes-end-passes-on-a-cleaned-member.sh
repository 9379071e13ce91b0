#!/bin/bash
# Known issue: If a spread cluster ends just as a command of `exec` exits, that exit code is given though another host's files were deleted. The cluster's own verdict is the host's fault.
# Expects: "a cluster that was using them fails as by a fault of its host" (docs/farm.md), before a caller is told that all went well.
# CONTROL=1 lets the cluster outlive the command.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'kill $farm; wait; cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
"$LOCKSTEP_BIN" up --data farm --hosts 2 > log 2>&1 & farm=$!
for _ in $(seq 300); do [ -e farm/env ] && . farm/env && [ "$("$LOCKSTEP_BIN" hosts 2> /dev/null | grep -cw up)" = 2 ] && break; sleep 0.1; done
mkdir -p given/old && touch given/old/kept
cat > e.toml <<'END'
spread = 2
computing = "free"
[[member]]
name = "client"
verdict = true
command = ["sh", "-c", "mkfifo /tmp/done; read line < /tmp/done; exit 0"]
[[member]]
name = "server"
command = ["sleep", "1d"]
files = { "/given" = "given" }
END
for _ in 1 2 3 4 5; do
    id=$("$LOCKSTEP_BIN" start e.toml --until 1s) || exit 2
    find farm -path '*/trees/*/given' -exec chmod -R u+w {} + && find farm -path '*/trees/*/given/old/kept' -print -delete | grep -q . || exit 2
    "$LOCKSTEP_BIN" exec "$id" client -- sh -c "$([ -n "${CONTROL:-}" ] || echo 'exec 3> /tmp/done')" || continue
    echo "exec exits with 0, and then: $("$LOCKSTEP_BIN" wait "$id")"; exit 1
done
