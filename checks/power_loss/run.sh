#!/bin/bash
# Cuts the power of each node of a Kubernetes cluster at each of the 30 seconds after an install, and checks that it recovers.
# Usage: checks/power_loss/run.sh [FLAGS OF lockstep run]
set -euo pipefail
here=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/project" "$work/root"
cp -r "$here/app" "$here/recovers.sh" "$work/project"
"$here/../../examples/kubernetes/make-image.sh" registry.example/shop:dev "$work/root" '["true"]' /bin/busybox > "$work/shop.tar"

cat > "$work/project/power-loss.toml" <<END
[kubernetes]
workers = 2
images = ["registry.example/shop:dev"]
install = [{ apply = "app" }]

[test]
command = ["./recovers.sh"]
END
for node in kind-control-plane kind-worker kind-worker2; do
    for second in {0..29}; do
        printf '[[branch]]\nname = "%s"\nfault = [{ at = "%ss", restart = "%s" }]\n' "$node-$second" "$second" "$node"
    done
done >> "$work/project/power-loss.toml"
"${LOCKSTEP_BIN:-lockstep}" run "$work/project/power-loss.toml" --images "$work/shop.tar" "$@"
