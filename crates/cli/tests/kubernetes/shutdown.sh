#!/bin/bash
# A node's shutdown gives its pods their hooks and their grace.
set -eux
nodes=$(kubectl get nodes --selector '!node-role.kubernetes.io/control-plane' -o jsonpath='{.items[*].metadata.name}')
for node in $nodes; do
    kubectl apply -f - << END
apiVersion: v1
kind: Pod
metadata: { name: $node }
spec:
  nodeName: $node
  volumes: [{ name: d, hostPath: { path: /var/lib/d } }]
  containers:
    - name: main
      image: busybox:local
      volumeMounts: [{ name: d, mountPath: /d }]
      command: [sh, -c, 'trap "echo term >> /d/log; sleep 3; echo clean >> /d/log; exit" TERM; sleep 1d & wait']
      lifecycle: { preStop: { exec: { command: [sh, -c, 'sleep 5; echo hook >> /d/log'] } } }
END
done
kubectl wait pods --all --for condition=Ready
for node in $nodes; do echo "shutdown = \"$node\"" > /run/lockstep/fault; done
sleep 95
for node in $nodes; do
    echo "restart = \"$node\"" > /run/lockstep/fault
    sleep 1
    [ "$(/run/lockstep/exec "$node" cat /var/lib/d/log | xargs)" = "hook term clean" ]
done
kubectl wait nodes --all --for condition=Ready --timeout 1m
