#!/bin/bash
# Known issue: A `--set` that no Compose file uses is ignored, where a plain episode refuses it.
# CONTROL=1 spells the name right.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
mkdir -p images/b_1/bin; cp /bin/busybox images/b_1/bin; for a in sh sleep cat false true; do ln -s busybox images/b_1/bin/$a; done
echo 'services: {a: {image: "b:1", command: "${CHECK:-true}"}}' > compose.yaml
name=CHEK; [ "${CONTROL:-0}" = 1 ] && name=CHECK
! timeout 60 "$LOCKSTEP_BIN" run compose.yaml --images images --set "$name=false"
