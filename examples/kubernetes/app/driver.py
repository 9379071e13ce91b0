"""Runs a deployment, breaks the cluster under it, and checks that Kubernetes recovers on schedule.

driver.py eviction NODES    a node loses power
driver.py failover NODES    the leading controller manager loses power
"""

import sys
from typing import Any

from kube import PODS, call, sleep_until, wait_for_api
from steps import expect, wait_for_nodes

from lockstep_guest import branch, fault, say

DEPLOYMENTS = "/apis/apps/v1/namespaces/default/deployments"
LEADER_LEASE = "/apis/coordination.k8s.io/v1/namespaces/kube-system/leases/kube-controller-manager"
REPLICAS = 6
FAULT_AT_SECONDS = 120
EPISODE_SECONDS = 540


def running_nodes() -> list[str]:
    """The node of each running pod that is not being deleted."""
    pods = call("GET", f"{PODS}?resourceVersion=0&fieldSelector=status.phase=Running")["items"]
    return [pod["spec"]["nodeName"] for pod in pods if "deletionTimestamp" not in pod["metadata"]]


def deploy(node_count: int) -> None:
    wait_for_nodes(node_count)
    labels = {"app": "web"}
    pod = {"metadata": {"labels": labels}, "spec": {"containers": [{"name": "web", "image": "web"}]}}
    spec = {"replicas": REPLICAS, "selector": {"matchLabels": labels}, "template": pod}
    call("POST", DEPLOYMENTS, {"metadata": {"name": "web"}, "spec": spec})
    expect(f"{REPLICAS} pods run", (0, 90), lambda: len(running_nodes()) == REPLICAS)


def eviction() -> None:
    # A branch named after a node loses that node.
    victim = branch() or running_nodes()[0]
    if victim not in running_nodes():
        sys.exit(f"FAIL: {victim} has no pod to evict")
    fault(kill=victim)

    def eviction_taint() -> Any:
        taints = call("GET", f"/api/v1/nodes/{victim}")["spec"].get("taints", [])
        return [taint for taint in taints if taint["effect"] == "NoExecute"]

    # 50 s from its last renewal, which was up to 10 s before the fault. The controller looks every 5 s.
    expect(f"{victim} is marked unreachable", (40, 65), eviction_taint)
    expect("its pods are evicted", (296, 304), lambda: victim not in running_nodes())
    expect(f"{REPLICAS} pods run on the other nodes", (0, 20), lambda: len(running_nodes()) == REPLICAS)


def failover() -> None:
    def leader() -> str:
        return str(call("GET", LEADER_LEASE)["spec"]["holderIdentity"]).split("_")[0]

    old = leader()
    fault(kill=old)
    call("PATCH", f"{DEPLOYMENTS}/web", {"spec": {"replicas": 2 * REPLICAS}})
    # The lease lasts 15 s from its last renewal, which was up to 2 s before the fault.
    expect("the other controller manager leads", (13, 28), lambda: leader() != old)
    expect(f"{2 * REPLICAS} pods run", (0, 40), lambda: len(running_nodes()) == 2 * REPLICAS)


def main() -> None:
    scenario = {"eviction": eviction, "failover": failover}[sys.argv[1]]
    wait_for_api()
    say("the API server is ready")
    deploy(int(sys.argv[2]))
    sleep_until(FAULT_AT_SECONDS)
    scenario()
    settled = sorted(running_nodes())
    sleep_until(EPISODE_SECONDS)
    if sorted(running_nodes()) != settled:
        sys.exit("FAIL: pods moved after the recovery")
    say(f"PASS at {EPISODE_SECONDS} s")


main()
