"""Drives a cluster that a ``[kubernetes]`` table has made."""

import contextlib
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from .cluster import Cluster, nanoseconds

_KUBECONFIG = "/var/lib/lockstep/kubeconfig"
_INSTALL_SECONDS = 3600


def await_install(cluster: Cluster) -> None:
    """Advances until the cluster is ready and its ``install`` is done. It suits a mark's ``setup``."""
    cluster.wait_for_log('^event: .*"antithesis_setup"', "test", within=_INSTALL_SECONDS, since=0)


@contextlib.contextmanager
def kubeconfig(cluster: Cluster) -> Iterator[Path]:
    """A file with which any client on this machine reaches the API server, through ``Cluster.forward``."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "kubeconfig")
        cluster.cp("test", _KUBECONFIG, path)
        config = json.loads(path.read_text())
        (named,) = config["clusters"]
        server = urlsplit(named["cluster"]["server"])
        with cluster.forward(str(server.hostname), int(server.port or 0)) as (host, port):
            # Its certificate is valid at the cluster's date, which need not be this machine's.
            named["cluster"] = {"server": f"https://{host}:{port}", "insecure-skip-tls-verify": True}
            path.write_text(json.dumps(config))
            yield path


class Kubectl:
    """This machine's ``kubectl``, for one cluster."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def __call__(self, *words: str | os.PathLike[str], input: str = "") -> str:
        """Gives the command's output. The cluster runs in real time meanwhile, and then pauses again."""
        with kubeconfig(self._cluster) as path:
            command = ["kubectl", f"--kubeconfig={path}", f"--cache-dir={path.parent}", *words]
            return subprocess.run(command, input=input, check=True, stdout=subprocess.PIPE, text=True).stdout


def hit_pods(
    cluster: Cluster, selector: str, action: str, *, namespace: str | None = None, most: int | None = None
) -> list[str]:
    """Aims a fault at the running pods that have some labels, and gives their names. It needs ``guest_faults``."""
    flags = [f"--{name}={value}" for name, value in [("namespace", namespace), ("most", most)] if value is not None]
    cluster._since_ns = nanoseconds(cluster.now)
    names = cluster.exec("test", ["/lockstep/hit-pods", *flags, "--", selector, action]).stdout.split()
    # A pod may answer a signal while the command still runs. What answers any other fault comes later.
    if action.islower():
        cluster._since_ns = nanoseconds(cluster.now)
    return names
