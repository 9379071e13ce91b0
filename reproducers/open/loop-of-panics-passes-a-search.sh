#!/bin/bash
# Known issue: A Compose service with a `restart` policy that exits with an error at every start after a fault, as by a Go or Rust panic, fails nothing. A run has only a notice, and a search passes.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
mkdir -p images/b_1/bin; cp /bin/busybox images/b_1/bin; for a in sh sleep cat false true; do ln -s busybox images/b_1/bin/$a; done
cat > s <<'END'
[ -e /state ] && { echo "panic: cannot recover"; exit 2; }
echo > /state; /bin/busybox sync
echo '{"antithesis_setup": {"status": "complete"}}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl; sleep 1d
END
echo 'services: {db: {image: "b:1", restart: always, command: sh /s, volumes: ["./s:/s"]}, b: {image: "b:1", command: sleep 1d}}' > compose.yaml
timeout 90 "$LOCKSTEP_BIN" search compose.yaml --images images --for 5s --first
case $? in 0) exit 1;; 1) exit 0;; *) exit 2;; esac
