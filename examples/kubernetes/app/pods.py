"""Runs the pods of pods.yaml on real nodes, and checks through the API that Kubernetes' timers keep their times.

It checks Services too. 120 s after its start, kind-worker3 loses power, or in the branch `partition` its network.
"""

import itertools
import socket
import subprocess
import sys
import time
import urllib.request
from typing import Any

from kube import PODS, call, sleep_until, use_kubeconfig
from steps import expect, wait_for_nodes

from lockstep_guest import branch, fault, say

FAULT_AT_SECONDS = 120
# From when the pods are made, until the crashing one has waited out its longest back-off.
PODS_SECONDS = 700
BACKOFF_SECONDS = [10, 20, 40, 80, 160, 300]
# The kubelet looks at a failing pod every 10 to 15 s, and takes up to 3 s to see an exit and start a container.
BACKOFF_SLACK_SECONDS = 18


def kubectl(*words: str) -> str:
    return subprocess.run(["kubectl", *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def check(what: str, holds: bool) -> None:
    if not holds:
        sys.exit(f"FAIL: not so: {what}")
    say(what)


def pods(query: str) -> Any:
    return call("GET", f"{PODS}?resourceVersion=0&{query}")["items"]


def container(pod: str) -> Any:
    return call("GET", f"{PODS}/{pod}")["status"].get("containerStatuses", [{"restartCount": 0, "state": {}}])[0]


def serving() -> Any:
    """The pod of `web` that is ready and not being deleted, if there is one."""
    for pod in pods("labelSelector=app=web"):
        ready = any(it["type"] == "Ready" and it["status"] == "True" for it in pod["status"].get("conditions", []))
        if ready and "deletionTimestamp" not in pod["metadata"]:
            return pod
    return None


def fetch(*urls: str) -> str:
    """What a pod on kind-worker2 gets from some URLs, with any errors."""
    script = 'for url; do timeout 5 wget -qO- "$url" 2>&1 || echo failed; done'
    return kubectl("exec", "neighbour", "--", "sh", "-c", script, "sh", *urls)


def backends() -> set[str]:
    """The nodes whose pods answer for the Service `everywhere`."""
    return set(fetch(*["everywhere"] * 40).splitlines())


def echoes(connection: socket.socket) -> bool:
    connection.sendall(b"hello")
    return connection.recv(5) == b"hello"


def check_services() -> socket.socket:
    """Gives a connection through a node port of kind-worker2 to a pod on kind-worker."""
    client = call("GET", f"{PODS}/neighbour")["status"]["podIP"]
    check("a Service keeps the client's address", client in fetch("web/cgi-bin/client"))
    check("a Service spreads its clients", backends() == {"kind-worker", "kind-worker2", "kind-worker3"})
    check("a host port leads to its pod", echoes(socket.create_connection(("kind-worker", 7007), timeout=10)))
    held = socket.create_connection(("kind-worker2", 30007), timeout=10)
    check("a node port leads to another node", echoes(held))
    return held


def check_answers(pod: Any, replaced: Any = None) -> None:
    """Asks a pod of `web` which node it is on: from here, and from its neighbour, directly and through its Service."""
    url, node = f"http://{pod['status']['podIP']}:8080/", pod["spec"]["nodeName"]
    with urllib.request.urlopen(url, timeout=10) as reply:
        check(f"web answers from {node}, at {url}", {reply.read().decode(), fetch(url)} == {f"{node}\n"})

    def once_kube_proxy_has_followed() -> str | None:
        answer = fetch("web")
        # It drops its rule that refuses before it adds the one that translates. In between, the gateway answers.
        has_no_rule = "refused" in answer or "Network is unreachable" in answer
        is_early = has_no_rule or (replaced and answer == f"{replaced['spec']['nodeName']}\n")
        return None if is_early else answer

    check("its Service leads there", expect("it follows", (0, 10), once_kube_proxy_has_followed) == f"{node}\n")


def start_pods() -> None:
    kubectl("create", "--validate=false", "--filename", "app/pods.yaml")
    web = expect("web is ready", (0, 20), serving)
    check("web is on kind-worker3", web["spec"]["nodeName"] == "kind-worker3")
    # Three probes fail, 10 s apart.
    expect("an HTTP probe restarts its container", (10, 45), lambda: container("http-probe")["restartCount"])
    expect("an exec probe restarts its container", (0, 15), lambda: container("exec-probe")["restartCount"])
    check("the pod over its limit is OOMKilled", container("greedy")["state"]["terminated"]["reason"] == "OOMKilled")
    check_answers(web)
    call("DELETE", f"{PODS}/stubborn")
    expect("a deleted pod gets its grace period", (30, 36), lambda: not pods("fieldSelector=metadata.name=stubborn"))


def lose_and_regain_a_node() -> None:
    def is_ready() -> bool:
        conditions = call("GET", "/api/v1/nodes/kind-worker3")["status"]["conditions"]
        return any(it["type"] == "Ready" and it["status"] == "True" for it in conditions)

    def renewal() -> Any:
        return call("GET", "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/kind-worker3")["spec"][
            "renewTime"
        ]

    lost = serving()["metadata"]["name"]
    is_partition = branch() == "partition"
    if is_partition:
        fault(partition=[["kind-worker3"], ["kind-worker", "kind-worker2", "control_planes", "test"]])
    else:
        fault(kill="kind-worker3")
    # 50 s from its last renewal, which was up to 10 s before the fault. The controller looks every 5 s.
    expect("kind-worker3 is NotReady", (40, 60), lambda: not is_ready())
    noticed = time.monotonic()
    time.sleep(5)
    check("a Service moves on to the other nodes", backends() == {"kind-worker", "kind-worker2"})
    check("a Service with no endpoint refuses", "Connection refused" in fetch("web"))
    sleep_until(noticed + 290)
    expect("its pod is evicted", (8, 18), lambda: "deletionTimestamp" in call("GET", f"{PODS}/{lost}")["metadata"])
    replacement = expect("a replacement is ready", (0, 20), serving)
    check("it is on another node", replacement["spec"]["nodeName"] != "kind-worker3")
    check_answers(replacement)

    last_renewal, mended = renewal(), time.monotonic()
    if is_partition:
        fault(heal=True)
        expect("kind-worker3 renews its lease again", (0, 40), lambda: renewal() != last_renewal)
    else:
        fault(restart="kind-worker3")
    # A kubelet that was only cut off may go by a cache in which it is Ready. Its last dial may take 15 s to fail,
    # it backs off for up to 60 s, and it is read every 10 s.
    left = round(mended + 90 - time.monotonic()) if is_partition else 40
    expect("kind-worker3 is Ready again", (0, left), is_ready)
    expect("it clears the evicted pod away", (0, 120), lambda: not pods(f"fieldSelector=metadata.name={lost}"))
    call("DELETE", f"{PODS}/{replacement['metadata']['name']}")
    again = expect(
        "it runs a new pod", (0, 30), lambda: (pod := serving()) and pod["spec"]["nodeName"] == "kind-worker3" and pod
    )
    check_answers(again, replaced=replacement)


def check_the_other_pods() -> None:
    starts = [int(line) for line in call("GET", f"{PODS}/crash/log").split()]
    # The first restart is at once.
    gaps = [later - earlier for earlier, later in itertools.pairwise(starts)][1:]
    kept = len(gaps) == len(BACKOFF_SECONDS) and all(
        0 <= gap - due <= BACKOFF_SLACK_SECONDS for gap, due in zip(gaps, BACKOFF_SECONDS, strict=True)
    )
    check(f"a crashing container backs off for {gaps} s", kept)
    restarts = [container(pod)["restartCount"] for pod in ("http-probe", "exec-probe", "neighbour")]
    check("the probes restarted only once", restarts[:2] == [1, 1])
    check("the neighbour lived", restarts[2] == 0 and call("GET", f"{PODS}/neighbour/log") == "holding\n")


def main() -> None:
    use_kubeconfig()
    wait_for_nodes(3)
    expect("pods are admitted", (0, 30), lambda: call("GET", "/api/v1/namespaces/default/serviceaccounts")["items"])
    began = time.monotonic()
    start_pods()
    held = check_services()
    check("the fork is yet to come", not branch())
    sleep_until(FAULT_AT_SECONDS)
    lose_and_regain_a_node()
    sleep_until(began + PODS_SECONDS)
    check_the_other_pods()
    check("a connection from before the fork is still translated", echoes(held))
    say("PASS")


main()
