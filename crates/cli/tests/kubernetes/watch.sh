#!/bin/bash
# With etcd 3.4, about a quarter of the watches that name no resource version end early.
broken=0
for round in $(seq 30); do
    kubectl create secret generic "s$round" > /dev/null || exit 9
    kubectl get --raw '/api/v1/namespaces/default/configmaps?watch=1&timeoutSeconds=6' > /tmp/events || exit 9
    if grep -q 'Too large resource version' /tmp/events; then broken=$((broken + 1)); else grep -q ADDED /tmp/events || exit 9; fi
done
echo "$broken of 30 watches were broken"
[ $broken = 0 ]
