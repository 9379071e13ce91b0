"""A node as the control plane sees one: it registers, renews its lease, and reports its pods as running."""

import socket
import time

from kube import FAILURES, PODS, call, timestamp, wait_for_api

NAME = socket.gethostname()
LEASES = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases"
RENEW_SECONDS = 10  # The kubelet's default.


def register() -> None:
    room = {"cpu": "4", "memory": "8Gi", "pods": "110"}
    ready = {"type": "Ready", "status": "True", "lastHeartbeatTime": timestamp(), "lastTransitionTime": timestamp()}
    metadata = {"name": NAME, "labels": {"kubernetes.io/hostname": NAME}}
    status = {"capacity": room, "allocatable": room, "conditions": [ready]}
    call("POST", "/api/v1/nodes", {"metadata": metadata, "status": status})
    # A controller that first sees a lease with no renewTime takes no later one for newer.
    lease = {"holderIdentity": NAME, "leaseDurationSeconds": 40, "renewTime": timestamp()}
    call("POST", LEASES, {"metadata": {"name": NAME}, "spec": lease})


def sync() -> None:
    call("PATCH", f"{LEASES}/{NAME}", {"spec": {"renewTime": timestamp()}})
    for pod in call("GET", f"{PODS}?resourceVersion=0&fieldSelector=spec.nodeName={NAME}")["items"]:
        path = f"{PODS}/{pod['metadata']['name']}"
        if "deletionTimestamp" in pod["metadata"]:
            call("DELETE", f"{path}?gracePeriodSeconds=0")
        elif pod["status"]["phase"] == "Pending":
            running = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}
            call("PATCH", f"{path}/status", {"status": running})


wait_for_api()
register()
while True:
    try:
        sync()
    except FAILURES as error:
        print(error, flush=True)
    time.sleep(RENEW_SECONDS)
