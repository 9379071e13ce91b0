#!/bin/bash
# Known issue: If a run's output fills its host's disk before the run fails, the failure is lost and the episode runs again.
# CONTROL=1 prints little. It needs root, for a small tmpfs.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
export LOCKSTEP_BIN
[ -n "$IN_NAMESPACE" ] || { unshare -m true || exit 2; IN_NAMESPACE=1 exec unshare -m bash "$0"; }
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(realpath "$(mktemp -d)") && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
trap 'cd /; umount -l "$work/tmp"; rm -rf "$work"' EXIT
mkdir tmp && mount -t tmpfs -o size=64m none tmp || exit 2
cat > e.toml <<END
member = [{ name = "m", command = ["sh", "-c", "head -c $([ "$CONTROL" = 1 ] && echo 1K || echo 100M) /dev/urandom; exit 1"], verdict = true }]
END
TMPDIR=$work/tmp timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?; tail -c 1500 log
[ $code = 1 ] && grep -qa '^FAIL' log && { echo "right: the run failed"; exit 0; }
[ $code = 3 ] && grep -qaiE 'no space|disk is full' log && { echo "wrong: the failure was lost"; exit 1; }
echo "it could not run"; exit 2
