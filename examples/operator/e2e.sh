#!/bin/sh
# Creates two Sites, a minute apart, and checks that the operator publishes each.
set -eu

check_site() {
    kubectl create --filename - << END
{ "apiVersion": "example.com/v1", "kind": "Site", "metadata": { "name": "$1" }, "spec": { "text": "hello" } }
END
    kubectl wait --for create "configmap/site-$1" --timeout 60s
}

check_site blog
sleep 60
check_site shop
