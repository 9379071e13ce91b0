"""This tutorial takes minutes, so it has a file of its own, which the test runner gives to one worker."""

import os
import shutil
from pathlib import Path

import pytest
from tutorials import follow


@pytest.mark.skipif(not shutil.which("micromamba") and "CI" not in os.environ, reason="the node image needs micromamba")
def test_the_kubernetes_tutorial(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LOCKSTEP_TRUNK_SHELF", str(tmp_path / "snapshots"))
    already_exists = 'configmaps "site-blog" already exists'
    expected = [
        (0, ""),
        (0, "kind-control-plane, kind-worker, registry, test"),
        (0, "1 passed"),
        (0, "configmap/site-shop condition met"),
        (1, already_exists),
        (0, already_exists),
        (0, "0/1"),
        (0, ""),
        (0, 'restart = "kind-worker"'),
    ]
    follow("kubernetes-operator.md", tmp_path, expected)
