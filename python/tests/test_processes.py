"""One connection, inherited by the workers of a process pool."""

import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from lockstep import Farm

EPISODE = Path(__file__).with_name("counter.toml")


def test_forked_workers_get_their_own_verdicts_on_their_own_sockets(lockstep_farm: Farm, tmp_path: Path) -> None:
    def own_address() -> object:
        reply = farm._connection._http.get(f"{farm.server}/healthz")
        return reply.extensions["network_stream"].get_extra_info("client_addr")

    def work(nth: int) -> None:
        assert own_address() != parents
        with clusters[nth].fork() as copy:
            assert farm._connection._renewer and farm._connection._renewer.is_alive()
            copy.advance(1)
        assert clusters[nth].wait().outcome == ["pass", "fail"][nth % 2]

    for code in (0, 1):
        member = f"name = 'm', verdict = true, command = ['sh', '-c', 'sleep 5; exit {code}']"
        (tmp_path / f"{code}.toml").write_text(f"member = [{{ {member} }}]")
    with Farm(lockstep_farm.server, lockstep_farm.token) as farm:
        clusters = [farm.start(tmp_path / f"{nth % 2}.toml", until=1) for nth in range(4)]
        parents = own_address()
        workers = [
            multiprocessing.get_context("fork").Process(target=work, args=[nth], daemon=True) for nth in range(4)
        ]
        # As if another thread were in the middle of a call.
        with clusters[0]._advances():
            for worker in workers:
                worker.start()
        for worker in workers:
            worker.join(120)
        assert [worker.exitcode for worker in workers] == [os.EX_OK] * 4
        for cluster in clusters:
            cluster.remove()


LEAVES_EVERY_BLOCK = """
import os, sys
from lockstep import Farm
with Farm.local() as farm, farm.start(sys.argv[1], until=1) as cluster, cluster.forward("redis", 6379):
    if os.fork() == 0:
        sys.exit(7)
    assert os.waitstatus_to_exitcode(os.wait()[1]) == 7
    assert cluster.exec("redis", ["redis-cli", "ping"]).stdout == "PONG\\n"
"""


def test_a_forked_process_that_leaves_its_parents_blocks_ends_none_of_them() -> None:
    subprocess.run([sys.executable, "-c", LEAVES_EVERY_BLOCK, EPISODE], check=True, timeout=120)


def test_a_temporary_farms_clusters_need_no_renewals(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("lockstep.connection.OWNER_LEASE_S", 1)
    # As while this process is suspended.
    monkeypatch.setattr("lockstep.connection.Connection._keep_renewing", lambda _: None)
    with Farm.local() as farm, Farm(farm.server, farm.token) as visitor:
        own = farm.start(EPISODE)
        copy = own.fork()
        visitor.start(EPISODE)
        while len(farm.clusters()) > 2:
            time.sleep(0.1)
        assert {status.id for status in farm.clusters()} == {own.id, copy.id}
