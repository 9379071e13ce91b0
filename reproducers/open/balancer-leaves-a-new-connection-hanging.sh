#!/bin/bash
# Known issue: For about 12 s after one of several Kubernetes control planes is lost, a new `kubectl exec` can hang until the episode's time limit.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
# The nodes' image takes minutes to build, so this shares the user's.
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
images=lockstep/kubernetes/images
mkdir -p ~/.cache/$images cache/${images%/*} && ln -s ~/.cache/$images cache/$images || exit 2
mkdir project && cd project || exit 2
cat > e.toml <<'END'
kubernetes.control_planes = 3
test.command = ["bash", "test.sh"]
END
[ "$CONTROL" = 1 ] || echo 'fault = [{ at = "1s", kill = "kind-control-plane2" }]' >> e.toml
cat > test.sh <<'END'
# An API server answers plain HTTP with an error. A read that times out has a code over 128.
ask() {
    exec 3<> /dev/tcp/kind-external-load-balancer/6443 && printf 'GET / HTTP/1.0\r\n\r\n' >&3
    read -r -t 60 <&3
    [ $? -le 128 ] || touch /tmp/hung
}
for _ in {1..80}; do ask & sleep 0.2; done
wait
[ ! -e /tmp/hung ] || exit 7
END
timeout 900 "$LOCKSTEP_BIN" run e.toml --brief --out "$work/out" > "$work/said" 2>&1 && { echo right; exit 0; }
grep -q 'test exited with 7' "$work/said" || { echo "it could not run: $(cat "$work/said")"; exit 2; }
echo "BUG: a connection had neither an answer nor an end in a minute"
exit 1
