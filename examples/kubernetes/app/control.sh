#!/bin/sh
# usage: control.sh etcd|api|controller|scheduler
# Starts one part of the control plane, with every timer at its default.
set -eu
client="--kubeconfig /app/kubeconfig.yaml --secure-port 0"

case $1 in
etcd)
    exec etcd --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://etcd:2379
    ;;
api)
    mkdir -p /var/lib/kubernetes
    cd /var/lib/kubernetes
    openssl ecparam -name prime256v1 -genkey -noout -out key.pem
    openssl req -x509 -config /dev/null -key key.pem -subj /CN=api -out certificate.pem
    echo 'example,admin,admin,system:masters' > tokens.csv
    exec kube-apiserver --etcd-servers http://etcd:2379 --advertise-address "$ADDRESS" \
        --tls-cert-file certificate.pem --tls-private-key-file key.pem --token-auth-file tokens.csv \
        --service-account-key-file key.pem --service-account-signing-key-file key.pem \
        --service-account-issuer https://api:6443 --service-cluster-ip-range 10.96.0.0/16 \
        --kubelet-preferred-address-types InternalIP --allow-privileged
    ;;
controller)
    exec kube-controller-manager $client
    ;;
scheduler)
    exec kube-scheduler $client
    ;;
esac
