#!/bin/bash
# Known issue: The test cannot connect to a `LoadBalancer` Service with `externalTrafficPolicy: Local`, which is the default of ingress-nginx's cloud manifest and of Envoy Gateway: it gets an address, and every connection times out.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out `Local`, and has `Cluster`.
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
kubernetes.workers = 1
test.command = ["bash", "test.sh", "$([ "$CONTROL" = 1 ] && echo Cluster || echo Local)"]
END
cat > test.sh <<'END'
kubectl run web --image lockstep.local/shell:1 -- sh -c 'echo hello > /tmp/index.html; exec httpd -f -h /tmp' || exit 2
kubectl wait --for condition=Ready --timeout 60s pod/web || exit 2
kubectl expose pod web --port 80 --type LoadBalancer --overrides "{\"spec\": {\"externalTrafficPolicy\": \"$1\"}}" || exit 2
sleep 20
get() { timeout 10 bash -c 'exec 3<> /dev/tcp/$0/80 && printf "GET / HTTP/1.0\r\n\r\n" >&3 && grep -q hello <&3' "$1"; }
get "$(kubectl get service web --output 'jsonpath={.spec.clusterIP}')" || exit 2
address=$(kubectl get service web --output 'jsonpath={.status.loadBalancer.ingress[0].ip}')
get "$address" || get "$address" || { echo "saw: the cluster IP answers, and the balancer's address $address does not"; exit 7; }
END
timeout 290 "$LOCKSTEP_BIN" run e.toml --images "$work/archives" --brief --out "$work/out" > "$work/said" 2>&1 && { echo "right: the balancer answers"; exit 0; }
grep -q 'test exited with 7' "$work/said" || { echo "it could not run: $(tail -n 30 "$work/said")"; exit 2; }
echo "BUG: $(cat "$work"/out/*/test.stdout | sed -n 's/^saw: //p' | tail -n 1)"
exit 1
