"""The tests of `benches/suite.py`. Each gives Kubernetes some work around its episode's fault, and checks it.

Its arguments are its settings, as KEY=VALUE. Times are seconds since it started. It exits with `WRONG` if its last
count is not the one that the settings ask for, and with 1 if anything else is wrong.
"""

import json
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, fields
from typing import Any, cast

from lockstep_guest import say, sleep_until, wait_for

WRONG = 7
NODE_PORT = 30080


@dataclass
class Settings:
    kind: str
    name: str
    count: int
    wanted: int
    victim: str
    bystander: str
    fault: int
    undo: int
    end: int


def kubectl(*args: str, stdin: object = None) -> str:
    """Tries until a control plane answers. So what it is asked must bear repeating."""

    def attempt() -> list[str]:
        command = ["kubectl", "--request-timeout=10s", *args]
        return [subprocess.run(command, input=json.dumps(stdin), stdout=subprocess.PIPE, text=True, check=True).stdout]

    return wait_for(f"kubectl {args}", attempt, within=240, every=5, ignoring=subprocess.CalledProcessError)[0]


def apply(api: str, kind: str, name: str, **body: object) -> None:
    manifest = {"apiVersion": api, "kind": kind, "metadata": {"name": name}, **body}
    kubectl("apply", "--server-side", "--filename=-", stdin=manifest)


def template(it: Settings, script: str, container: dict[str, Any] | None = None, **spec: object) -> dict[str, Any]:
    main = {"name": "main", "image": "lockstep.local/shell:1", "command": ["sh", "-c", script], **(container or {})}
    spec = {"containers": [main], "terminationGracePeriodSeconds": 2, **spec}
    return {"metadata": {"labels": {"app": it.name}}, "spec": spec}


def deploy(it: Settings, page: str, replicas: int) -> None:
    """Web servers behind a Service, which leave a node 20 s after it is lost."""
    taints = ("node.kubernetes.io/unreachable", "node.kubernetes.io/not-ready")
    pod = template(
        it,
        f"echo {page} > /tmp/index.html; exec httpd -f -p 8080 -h /tmp",
        {"readinessProbe": {"httpGet": {"port": 8080}}},
        tolerations=[
            {"key": key, "operator": "Exists", "effect": "NoExecute", "tolerationSeconds": 20} for key in taints
        ],
    )
    selector = {"app": it.name}
    apply(
        "apps/v1",
        "Deployment",
        it.name,
        spec={"replicas": replicas, "selector": {"matchLabels": selector}, "template": pod},
    )
    ports = [{"port": 80, "targetPort": 8080, "nodePort": NODE_PORT}]
    apply("v1", "Service", it.name, spec={"type": "NodePort", "selector": selector, "ports": ports})


def ready_pods(it: Settings) -> list[Any]:
    def is_ready(pod: Any) -> bool:
        conditions = {(each["type"], each["status"]) for each in pod["status"].get("conditions", [])}
        return ("Ready", "True") in conditions and "deletionTimestamp" not in pod["metadata"]

    return list(filter(is_ready, json.loads(kubectl("get", "pods", f"--selector=app={it.name}", "-o=json"))["items"]))


def await_pods(it: Settings, count: int, is_right: Callable[[Any], bool] = bool) -> list[Any]:
    def probe() -> list[Any]:
        pods = ready_pods(it)
        return pods if len(pods) == count and all(map(is_right, pods)) else []

    return wait_for(f"{count} ready pods", probe, within=300, every=10)


def await_page(it: Settings, page: str) -> None:
    def fetch() -> bool:
        with urllib.request.urlopen(f"http://{it.bystander}:{NODE_PORT}", timeout=2) as answer:
            return bool(answer.read().decode().strip() == page)

    wait_for(f"the page {page}", lambda: all(fetch() for _ in range(10)), within=180, every=3, ignoring=OSError)


def eviction(it: Settings) -> int:
    """A node is lost, and its pods move."""
    deploy(it, "open", it.count)
    await_pods(it, it.count)
    sleep_until(it.fault + 1)
    await_pods(it, it.count, lambda pod: bool(pod["spec"]["nodeName"] != it.victim))
    await_page(it, "open")
    sleep_until(it.end)
    return len(ready_pods(it))


def rollout(it: Settings) -> int:
    """A new version goes out while a node is cut off."""
    deploy(it, "old", it.count)
    await_pods(it, it.count)
    await_page(it, "old")
    sleep_until(it.fault + 5)
    deploy(it, "new", it.count)
    sleep_until(it.undo)
    await_pods(it, it.count, lambda pod: "new" in pod["spec"]["containers"][0]["command"][-1])
    await_page(it, "new")
    sleep_until(it.end)
    return len(ready_pods(it))


def volumes(it: Settings) -> int:
    """What a stateful set has flushed outlives a power loss."""
    script = (
        "[ -s /data/kept ] || { cat /proc/sys/kernel/random/uuid > /data/kept; sync; }; exec httpd -f -p 8080 -h /data"
    )
    container = {
        "volumeMounts": [{"name": "data", "mountPath": "/data"}],
        "readinessProbe": {"tcpSocket": {"port": 8080}},
    }
    claim = {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Mi"}}}
    spec = {
        "replicas": it.count,
        "podManagementPolicy": "Parallel",
        "selector": {"matchLabels": {"app": it.name}},
        "template": template(it, script, container),
        "volumeClaimTemplates": [{"metadata": {"name": "data"}, "spec": claim}],
    }
    apply("apps/v1", "StatefulSet", it.name, spec=spec)

    def contents() -> set[str]:
        names = [pod["metadata"]["name"] for pod in await_pods(it, it.count)]
        return {name + kubectl("exec", name, "--", "cat", "/data/kept") for name in names}

    before = contents()
    sleep_until(it.end)
    return len(before & contents())


def writes(it: Settings) -> int:
    """No confirmed write is lost with a control plane."""
    for nth in range(it.count * 4):
        sleep_until(nth * (it.end - 30) / (it.count * 4))
        apply("v1", "ConfigMap", f"{it.name}-{nth}", data={"nth": str(nth)})
    sleep_until(it.end)
    found = json.loads(kubectl("get", "configmaps", "-o=json"))["items"]
    return sum(each["metadata"]["name"] == f"{it.name}-{each['data'].get('nth')}" for each in found) // 4


def jobs(it: Settings) -> int:
    """A job ends though a node's kubelet or runtime is killed."""
    sleep_until(it.fault - 20)
    pod = template(it, "sleep 25", restartPolicy="Never")
    apply("batch/v1", "Job", it.name, spec={"completions": it.count, "parallelism": 3, "template": pod})
    sleep_until(it.end)
    return int(kubectl("get", "job", it.name, "-o=jsonpath={.status.succeeded}") or 0)


def scaling(it: Settings) -> int:
    """A deployment grows while a node is frozen, and its pods find their Service by name."""
    deploy(it, "open", 1)
    await_pods(it, 1)
    sleep_until(it.fault + 5)
    deploy(it, "open", it.count)
    sleep_until(it.end - 60)
    pods = await_pods(it, it.count)
    sleep_until(it.end)
    pages = [kubectl("exec", pod["metadata"]["name"], "--", "wget", "-qO-", it.name) for pod in pods]
    return pages.count("open\n")


def main() -> int:
    given = dict(argument.split("=") for argument in sys.argv[1:])
    it = Settings(**{field.name: cast(type, field.type)(given[field.name]) for field in fields(Settings)})
    found = {kind.__name__: kind for kind in (eviction, rollout, volumes, writes, jobs, scaling)}[it.kind](it)
    say(f"{it.kind} found {found} after {time.monotonic():.0f} s, and wanted {it.wanted}")
    assert found == it.count, "Kubernetes did not do as it was asked"
    return 0 if found == it.wanted else WRONG


if __name__ == "__main__":
    sys.exit(main())
