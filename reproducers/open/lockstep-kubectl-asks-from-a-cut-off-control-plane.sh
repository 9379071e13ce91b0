#!/bin/bash
# Known issue: `lockstep kubectl` gets no answer from a cluster whose API works, if the first of three control planes is partitioned at that time, and no flag chooses another node.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out the first control plane's partition, and cuts off the third.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
# The nodes' image takes minutes to build, so this shares the user's.
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state" TMPDIR="$work"
images=lockstep/kubernetes/images
mkdir -p ~/.cache/$images cache/${images%/*} && ln -s ~/.cache/$images cache/$images || exit 2
mkdir archives project && cd project || exit 2
cat > e.toml <<END
kubernetes = { control_planes = 3, keys = "ecdsa" }
test.command = ["sh", "-c", "sleep 15; kubectl get nodes --request-timeout 10s"]
[[fault]]
at = "1s"
partition = [$([ "$CONTROL" = 1 ] && echo '["kind-control-plane3"], ["kind-control-plane"' || echo '["kind-control-plane"], ["kind-control-plane3"'), "kind-control-plane2", "kind-external-load-balancer", "test"]]
END
timeout 200 "$LOCKSTEP_BIN" run e.toml --images "$work/archives" --out "$work/out" > "$work/said" 2>&1 || { echo "it could not run: $(head -n 20 "$work/said")"; exit 2; }
timeout $((295 - SECONDS)) "$LOCKSTEP_BIN" kubectl "$work/out/e" -- get --raw /version --request-timeout 5s > "$work/said" 2>&1 && { echo "right: it answered"; exit 0; }
grep -q -E 'Unable to connect|deadline|Timeout' "$work/said" || { echo "it could not run: $(tail -n 5 "$work/said")"; exit 2; }
echo "BUG: the test's last kubectl worked, and lockstep kubectl at the same moment says: $(tail -n 1 "$work/said")"
exit 1
