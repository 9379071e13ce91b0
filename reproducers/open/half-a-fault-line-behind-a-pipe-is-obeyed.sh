#!/bin/bash
# Known issue: Half of a line to `/run/lockstep/fault` is obeyed as a whole fault if its writer is killed behind a pipe, as in `writer | cat > /run/lockstep/fault`.
# The writer dies within `kill = "db", lose_unsynced = true`. CONTROL=1 has no pipe.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > writer.sh <<'END'
printf 'kill = "db"'; kill -KILL $$; echo ', lose_unsynced = true'
END
pipe='| cat'; [ "$CONTROL" = 1 ] && pipe=
cat > e.toml <<END
guest_faults = true
[[member]]
name = "db"
command = ["sh", "-c", "echo began; sleep 60; echo lives; sleep 1d"]
[[member]]
name = "driver"
command = ["sh", "-c", "sleep 10; sh /writer.sh $pipe > /run/lockstep/fault; sleep 100"]
files = { "/writer.sh" = "writer.sh" }
verdict = true
END
timeout 60 "$LOCKSTEP_BIN" run e.toml; code=$?
grep -q began out/e/db.stdout || exit 2
[ $code != 0 ] || grep -q lives out/e/db.stdout || { echo "half of the line was obeyed, and the run passed"; exit 1; }
