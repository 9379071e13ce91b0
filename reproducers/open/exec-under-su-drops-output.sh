#!/bin/bash
# Known issue: `exec` exits with 0 though a filter such as `sort` still holds some of the command's output, if a daemon writes to that filter too.
# CONTROL=1 has no server. Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
cat > d.sh <<'END'
try() { out=$(/run/lockstep/exec m "$@" < /dev/null); echo "exited with $? after [$out]"; }
server='python3 -m http.server 85 &'; [ $1 = 1 ] && server=
try bash -c "exec > >(sort); $server echo mine"
END
cat > e.toml <<END
guest_faults = true
[[member]]
name = "m"
command = ["sleep", "1d"]
[[member]]
name = "driver"
command = ["bash", "/d.sh", "${CONTROL:-0}"]
files = { "/d.sh" = "d.sh" }
verdict = true
END
"$LOCKSTEP_BIN" run e.toml || exit 2
cat out/e/driver.stdout out/e/driver.stderr
! grep -qF 'with 0 after []' out/e/driver.stdout
