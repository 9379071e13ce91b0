"""One connection, inherited by the workers of a process pool."""

import multiprocessing
import os
from pathlib import Path

from lockstep import Farm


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
