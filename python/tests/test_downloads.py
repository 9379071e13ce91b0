"""Files and lines on their way out of a cluster."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from lockstep import Cluster, Farm, LockstepError, LogTimeout

EPISODE = """
[[member]]
name = "m"
command = ["sh", "-c", "echo data > /f; printf ready; sleep 20; echo late >&2; sleep 1h"]
"""


@pytest.fixture
def quiet(lockstep_farm: Farm, tmp_path: Path) -> Iterator[Cluster]:
    (tmp_path / "quiet.toml").write_text(EPISODE)
    with lockstep_farm.start(tmp_path / "quiet.toml", until=30) as cluster:
        yield cluster


def test_a_copy_goes_into_the_callers_own_descriptor(quiet: Cluster, capfd: pytest.CaptureFixture[str]) -> None:
    for number, name in [(1, "/dev/stdout"), (2, "/dev/stderr")]:
        os.write(number, b"before ")
        quiet.cp("m", "/f", name)
        os.write(number, b"after")
        assert capfd.readouterr()[number - 1] == "before data\nafter"
    pytest.raises(LockstepError, quiet.cp, "m", "/missing", "/dev/stdout")


def test_a_core_goes_into_an_open_file(quiet: Cluster, tmp_path: Path) -> None:
    with (tmp_path / "core").open("w+b") as file:
        quiet.core("m", 2, f"/dev/fd/{file.fileno()}")
        assert os.pread(file.fileno(), 4, 0) == b"\x7fELF"


def test_a_name_need_not_be_utf_8(quiet: Cluster, tmp_path: Path) -> None:
    name = tmp_path / os.fsdecode(b"caf\xe9")
    quiet.cp("m", "/f", name)
    assert name.read_text() == "data\n"


def test_logs_go_by_a_lines_stamp_and_a_wait_by_its_last_write(quiet: Cluster) -> None:
    assert [line.text for line in quiet.logs(since=10)] == ["late", "ready"]
    pytest.raises(LogTimeout, quiet.wait_for_log, "ready", since=10, within=1)
