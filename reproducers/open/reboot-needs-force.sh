#!/bin/bash
# Known issue: A member has no init system, so without `-f` systemd's `reboot` and `poweroff` fail, and BusyBox's do nothing and exit with 0.
# Expects: a member that runs `reboot` boots again. CONTROL=1 gives it `-f`.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > e.toml <<END
[[member]]
name = "m"
command = ["sh", "-c", "echo boot; mkdir /booted && busybox reboot ${CONTROL:+-f}; sleep 200"]
verdict = true
END
timeout 60 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo 'harness: the episode did not pass'; exit 2; }
boots=$(grep -c boot out/e/m.stdout); echo "its boots: $boots"
[ "$boots" = 2 ]
