"""Tests of what operators do to a cluster. The first argument names one. Each ends with the shop open."""

import json
import random
import subprocess
import sys
import urllib.request
from functools import partial
from typing import Any

from lockstep_guest import exec, fault, sleep_until, wait_for

SETBACKS = (OSError, subprocess.SubprocessError)
UPGRADES_FAULTS_END_S = 265
CONTROL_PLANES = ["kind-control-plane", "kind-control-plane2", "kind-control-plane3"]
WORKERS = ["kind-worker", "kind-worker2", "kind-worker3"]


def kubectl(*arguments: str) -> str:
    return subprocess.check_output(["kubectl", *arguments], text=True, timeout=300)


def get(*arguments: str) -> Any:
    return json.loads(kubectl("get", *arguments, "--output=json", "--request-timeout=10s"))["items"]


def ready(*arguments: str) -> dict[str, Any]:
    """The nodes or pods that are ready, by name."""
    conditions = [(item, it) for item in get(*arguments) for it in item["status"].get("conditions", [])]
    return {
        item["metadata"]["name"]: item for item, it in conditions if (it["type"], it["status"]) == ("Ready", "True")
    }


def node_info(name: str, key: str) -> Any:
    node = ready("nodes").get(name)
    return node and node["status"]["nodeInfo"][key]


eventually = partial(wait_for, within=600, every=5, ignoring=SETBACKS)


def await_shop(node: str) -> None:
    def is_open() -> bool:
        return all(urllib.request.urlopen(f"http://{node}:30080", timeout=2).read() == b"open\n" for _ in range(10))

    eventually(f"the shop is open through {node}", is_open)


def await_control_planes(count: int) -> None:
    pods = ["pods", "--namespace=kube-system", "--selector=tier=control-plane"]
    eventually(f"{count} control planes are ready", lambda: len(ready(*pods)) == 4 * count)


def replace_machine(name: str) -> None:
    old_id = node_info(name, "machineID")
    fault(wipe=name)
    eventually(f"a new {name} is ready", lambda: node_info(name, "machineID") not in (None, old_id))


def etcd_voters(machine: str) -> set[str]:
    pki = "/etc/kubernetes/pki/etcd"
    listed = exec(machine, f"etcdctl --cacert {pki}/ca.crt --cert {pki}/peer.crt --key {pki}/peer.key member list")
    return {line.split(",")[0] for line in listed.stdout.splitlines() if line.endswith("false")}


def replace() -> None:
    control = random.choice(CONTROL_PLANES)
    before = etcd_voters(control)
    replace_machine(control)
    eventually("etcd has a new member in place of one", lambda: len(etcd_voters(control) ^ before) == 2)
    await_control_planes(3)
    replace_machine("kind-worker")
    eventually("kind-worker3 has joined", lambda: "kind-worker3" in ready("nodes"))
    for node in (control, "kind-worker", "kind-worker3"):
        await_shop(node)


def lose_a_zone() -> None:
    zone = random.choice("abc")
    others = ready("nodes", f"--selector=topology.kubernetes.io/zone!={zone}").keys()
    assert len(others) == 4, others
    fault(kill=zone)
    eventually("only the other zones' nodes are ready", lambda: ready("nodes").keys() == others)
    eventually("the API takes writes", lambda: kubectl("scale", "deployment/shop", "--replicas=5"))
    eventually("new pods run", lambda: len(ready("pods", "--selector=app=shop")) >= 3)
    await_shop(max(others))
    fault(restart=zone)
    eventually("all nodes are ready", lambda: len(ready("nodes")) == 6)
    await_control_planes(3)
    await_shop(WORKERS["abc".index(zone)])


def upgrade_machine(name: str, version: str) -> None:
    assert eventually(f"{name} is ready", lambda: node_info(name, "kubeletVersion")) != f"v{version}"
    eventually(f"{name} is drained", lambda: kubectl("drain", name, "--ignore-daemonsets", "--grace-period=2"))
    eventually(f"{name} is upgraded", lambda: exec(name, ["/lockstep/upgrade", version]))
    eventually(f"{name} runs {version}", lambda: node_info(name, "kubeletVersion") == f"v{version}")
    eventually(f"{name} takes pods", lambda: kubectl("uncordon", name))
    await_shop(name)


def upgrade(version: str) -> None:
    for name in sorted(ready("nodes")):
        upgrade_machine(name, version)
    sleep_until(UPGRADES_FAULTS_END_S)
    assert json.loads(kubectl("get", "--raw=/version"))["gitVersion"] == f"v{version}"
    await_shop("kind-control-plane")


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
