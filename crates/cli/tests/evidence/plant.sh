#!/bin/sh
sleep 1
shell=lockstep.local/shell:1
case $(cat /run/lockstep/branch) in
image)
    kubectl create deployment shop --image registry.example/acme/shop:typo --replicas 3
    ;;
crash | outage)
    kubectl create secret generic password --from-literal word=swordfish --save-config
    # shellcheck disable=SC2016
    kubectl create deployment operator --image $shell -- sh -c \
        'cat /proc/scsi /sys/kernel/ours 2> /dev/null; echo "starting at $(date +%s)"; echo no such module >&2; exit 3'
    kubectl run flaky --image $shell --overrides '{"spec": {"hostIPC": true}}' -- sh -c \
        'mkdir /dev/shm/flaky 2> /dev/null && echo first && exit 4; echo second; sleep infinity'
    ;;
claim)
    kubectl apply --filename claim.yaml
    ;;
memory)
    kubectl apply --filename memory.yaml
    ;;
webhook)
    kubectl apply --filename webhook.yaml
    sleep 2
    kubectl create deployment guarded --image $shell -- sleep infinity
    ;;
esac > /dev/null
sleep 25
echo "context deadline exceeded"
exit 1
