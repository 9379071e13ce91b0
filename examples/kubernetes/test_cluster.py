"""Tests of a manifest on real nodes. The cluster boots once, and each test has a fork of its own."""

from pathlib import Path

import pytest

from lockstep import Cluster
from lockstep.kubernetes import Kubectl, await_install, hit_pods

SHOP = Path(__file__).parent / "chart/templates/shop.yaml"

pytestmark = pytest.mark.episode("cluster.toml", setup=await_install)


def test_a_pod_can_be_read_and_entered_and_reaches_a_service(cluster: Cluster, kubectl: Kubectl) -> None:
    kubectl("apply", "--filename", SHOP)
    cluster.advance(15)
    assert kubectl("logs", "deployment/shop") == "listening\n"
    assert kubectl("exec", "deployment/shop", "--", "wget", "-qO-", "shop") == "open\n"


def test_pods_on_every_node_reach_each_other(cluster: Cluster, kubectl: Kubectl) -> None:
    kubectl("apply", "--filename", SHOP)
    kubectl("scale", "deployment/shop", "--replicas=6")
    cluster.advance(15)
    nodes = kubectl("get", "pods", "--output=jsonpath={..nodeName}").split()
    assert set(nodes) == {"kind-worker", "kind-worker2", "kind-worker3"}
    urls = [f"http://{address}:8080" for address in kubectl("get", "pods", "--output=jsonpath={..podIP}").split()]
    assert kubectl("exec", "deployment/shop", "--", "wget", "-qO-", *urls) == "open\n" * 6


def test_a_pod_comes_back_with_its_node(cluster: Cluster, kubectl: Kubectl) -> None:
    assert kubectl("get", "pods", "--output=name") == ""
    kubectl("apply", "--filename", SHOP)
    kubectl("scale", "deployment/shop", "--replicas=1")
    cluster.advance(45)
    cluster.restart(kubectl("get", "pods", "--output=jsonpath={..nodeName}"))
    cluster.advance(45)
    assert kubectl("get", "pods", "--no-headers").split()[1:4] == ["1/1", "Running", "1"]


def test_one_of_two_pods_is_killed_and_comes_back(cluster: Cluster, kubectl: Kubectl) -> None:
    kubectl("apply", "--filename", SHOP)
    cluster.advance(15)
    (hit,) = hit_pods(cluster, "app=shop", "KILL", most=1)
    cluster.advance(20)
    rows = [line.split() for line in kubectl("get", "pods", "--no-headers").splitlines()]
    assert sorted((row[0] == hit, row[1], row[3]) for row in rows) == [(False, "1/1", "0"), (True, "1/1", "1")]
