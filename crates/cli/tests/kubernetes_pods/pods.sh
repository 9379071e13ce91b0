#!/bin/bash
# Asks for each fault for pods, and has Kubernetes and the pods themselves show what it did.
set -eux
first='apps.kubernetes.io/pod-index=0' second='apps.kubernetes.io/pod-index=1'
begin() { line="pods = { labels = '$first', $1 }"; echo "$line" > /run/lockstep/fault; }
end() { echo "$line, remove = true" > /run/lockstep/fault; }
soon() { for _ in $(seq 90); do "$@" && return; sleep 1; done; false; }
not() { ! "$@"; }
field() { kubectl get "$1" --output "jsonpath={$2}"; }
is() { [ "$(field "$1" "$2")" = "$3" ]; }
ready() { is "pod/$1" '.status.containerStatuses[0].ready' true; }
reaches() { kubectl exec "$1" -- timeout 1 wget -qO- "http://$2:8080"; }
takes_ms() { curl --silent --output /dev/null --write-out '%{time_connect}' "$address:8080" | awk '{ print int($1 * 1000) }'; }
slow() { [ "$(takes_ms)" -ge 200 ]; }
writes() { kubectl exec "$1" -- dd if=/dev/zero "of=$2/$RANDOM" bs=64k count=1 conv=fsync; }
flushes_slowly() { local from=$SECONDS; writes "$@" && [ $((SECONDS - from)) -ge 3 ]; }
address=$(field pod/db-0 .status.podIP) service=$(field service/first .spec.clusterIP)
soon reaches db-1 "$service"

begin "action = 'partition', peers = '$second'"
soon not reaches db-1 "$address"
not reaches db-1 "$service"
reaches db-2 "$service"
end
soon reaches db-1 "$service"

begin "action = 'partition'"
soon not reaches db-2 "$service"
not curl --silent --max-time 5 "$address:8080"
ready db-0
end
soon reaches db-2 "$service"

not slow
begin "action = 'link', latency = '200ms'"
soon slow
end
soon not slow

begin "action = 'link', loss = 0.5"
soon not reaches db-1 "$address"
soon reaches db-1 "$address"
end

begin "action = 'full'"
soon not writes db-0 /data
writes db-0 /tmp
writes db-1 /data
end
soon writes db-0 /data

begin "action = 'disk', latency = '3s'"
soon flushes_slowly db-0 /data
not flushes_slowly db-1 /data
end
soon not flushes_slowly db-0 /data

begin "action = 'freeze'"
soon not ready db-0
end
soon ready db-0
is pod/db-0 '.status.containerStatuses[0].restartCount' 0

begin "action = 'kill'"
soon is pod/db-0 '.status.containerStatuses[0].lastState.terminated.exitCode' 137

for action in delete evict; do
    soon is poddisruptionbudget/db .status.disruptionsAllowed 1
    uid=$(field pod/db-0 .metadata.uid)
    begin "action = '$action'"
    soon not is pod/db-0 .metadata.uid "$uid"
    soon ready db-0
done

kubectl delete poddisruptionbudget/db
begin "action = 'drain'"
for pod in db-0 db-1 db-2; do soon is "pod/$pod" .status.phase Pending; done
is node/kind-worker .spec.unschedulable true
end
soon ready db-0
