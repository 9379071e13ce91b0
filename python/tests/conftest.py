"""Keeps randomness out of the tests."""

import os
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest


def pytest_configure(config: pytest.Config) -> None:
    folder = tempfile.TemporaryDirectory()
    config.add_cleanup(folder.cleanup)
    os.environ["LOCKSTEP_SEEDS"] = f"{folder.name}/seeds"


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    """Episodes that name no seed get the same ones in each run of a test, unless TEST_SEED is changed."""
    Path(os.environ["LOCKSTEP_SEEDS"]).write_text(f"{os.environ.get('TEST_SEED', '1')} {item.name}\n")


@pytest.fixture
def port() -> Iterator[int]:
    """Linux gives it to nobody else during the test. A server can still listen on it, with SO_REUSEADDR."""
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("", 0))
        yield held.getsockname()[1]
