#!/bin/bash
# A policy cuts pods off, also from their first packet, and lets through what it allows.
set -eux
kubectl run web --image busybox:local --labels app=web --command -- sh -c 'echo ok > /tmp/index.html; exec httpd -f -h /tmp'
kubectl run client --image busybox:local --command -- sleep 1d
kubectl wait pods --all --for condition=Ready
address=$(kubectl get pod web -o jsonpath='{.status.podIP}')
sleep 2
kubectl exec client -- timeout 3 wget -qO- "$address"
kubectl apply -f - << END
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: deny }
spec: { podSelector: {}, policyTypes: [Ingress] }
END
sleep 20
kubectl exec client -- timeout 3 wget -qO- "$address" && exit 1

kubectl apply -f - << END
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: allow }
spec:
  podSelector: { matchLabels: { app: web } }
  ingress: [{ from: [{ podSelector: { matchExpressions: [{ key: role, operator: Exists }] } }] }]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: confine }
spec: { podSelector: { matchLabels: { role: confined } }, policyTypes: [Egress] }
END
# These are on the server's node, which knows of them before they run.
beside="{\"spec\": {\"nodeName\": \"$(kubectl get pod web -o jsonpath='{.spec.nodeName}')\"}}"
for role in confined free; do
    kubectl run $role --image busybox:local --labels role=$role --restart Never --overrides "$beside" \
        --command -- nc -w 1 "$address" 80 -e true
done
kubectl wait pod/confined --for 'jsonpath={.status.phase}=Failed'
kubectl wait pod/free --for 'jsonpath={.status.phase}=Succeeded'
kubectl exec client -- timeout 3 wget -qO- "$address" && exit 1
kubectl delete networkpolicies --all
sleep 1
kubectl exec client -- timeout 3 wget -qO- "$address"
