"""Saving a cluster for another farm, and moving one."""

from pathlib import Path

import pytest

from lockstep import Farm, LockstepError

COUNTER = Path(__file__).parent / "counter.toml"


def test_a_cluster_keeps_its_clock_and_memory_on_another_farm_and_another_host(tmp_path: Path) -> None:
    with Farm.local() as ours, ours.start(COUNTER, until=30) as cluster:
        cluster.exec("redis", ["redis-cli", "set", "counter", "41"])
        cluster.advance_to(65)
        cluster.save(tmp_path / "saved")

    with Farm.local(hosts=2) as theirs, theirs.start(tmp_path / "saved") as copy:
        first = copy.status().members["redis"].host
        assert theirs.drain(first, wait=True).clusters == 0
        second = copy.status().members["redis"].host
        assert (copy.now, second != first) == (65, True)
        assert copy.exec("redis", ["redis-cli", "incr", "counter"]).stdout == "42\n"
        with pytest.raises(LockstepError, match="deadline"):
            theirs.drain(second, wait=True, deadline=0.1)
        assert copy.status().state == "failed"
