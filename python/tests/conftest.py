"""Episodes that name no seed get the same ones in each run of a test, unless TEST_SEED is changed."""

import os
import tempfile
from pathlib import Path

import pytest


def pytest_configure(config: pytest.Config) -> None:
    folder = tempfile.TemporaryDirectory()
    config.add_cleanup(folder.cleanup)
    os.environ["LOCKSTEP_SEEDS"] = f"{folder.name}/seeds"


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    Path(os.environ["LOCKSTEP_SEEDS"]).write_text(f"{os.environ.get('TEST_SEED', '1')} {item.name}\n")
