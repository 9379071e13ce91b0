#!/bin/bash
# Publishes the text of each Site in a ConfigMap. It has a bug, which docs/tutorials/kubernetes-operator.md finds.
set -euo pipefail

echo "watching sites"
while read -r name text; do
    echo "reconciling site $name"
    kubectl create --filename - << END
{ "apiVersion": "v1", "kind": "ConfigMap", "metadata": { "name": "site-$name" }, "data": { "index.html": "$text" } }
END
done < <(kubectl get sites --watch --output 'jsonpath={.metadata.name} {.spec.text}{"\n"}')
