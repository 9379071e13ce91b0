"""The ``kubectl`` fixture: the real client, on this machine, for the test's own fork of a cluster."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from lockstep import Cluster

KUBECONFIG = Path(__file__).parent / "cluster/kubeconfig.yaml"


@pytest.fixture
def kubectl(cluster: Cluster, tmp_path: Path) -> Callable[..., str]:
    """Runs one command and gives its output. The cluster follows the stock clock meanwhile, and then pauses again."""

    def run(*words: str | Path) -> str:
        with cluster.forward("control", 6443) as (host, port):
            options = [f"--kubeconfig={KUBECONFIG}", f"--server=https://{host}:{port}", f"--cache-dir={tmp_path}"]
            return subprocess.run(["kubectl", *options, *words], check=True, stdout=subprocess.PIPE, text=True).stdout

    return run
