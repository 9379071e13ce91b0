#!/usr/bin/env python3
"""Sends SIGTERM to one agent after another while batches and clients work, and checks that none of them can tell.

Clients read clocks, hold, run commands, fork and step their clusters all the while. It exits with 1 if an attempt is
lost, a request fails, a hold is warped across or a clock goes back.
"""

import itertools
import json
import os
import select
import signal
import statistics
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import REPOSITORY, Scratch, flags, member, scratch_for

TICKERS = "limit = '3000d'\n" + member("m", ["sh", "-c", "while sleep 1; do :; done"], count=2)


def rows(farm: Scratch, *args: object) -> list[Any]:
    return [json.loads(line) for line in farm.lockstep(args[0], "--json", *args[1:]).splitlines()]


def hold(farm: Scratch, cluster: str, _: int) -> None:
    status = f"{farm.binary} status {cluster} --json"
    script = f"{farm.binary} resume {cluster} --json; sleep 0.5; {status}; {farm.binary} pause {cluster} --json"
    *seen, _ = rows(farm, "hold", cluster, "--", "sh", "-ec", script)
    assert len({status["warps"] for status in seen}) == 1, seen


def command(farm: Scratch, cluster: str, nth: int) -> None:
    assert int(farm.lockstep("exec", cluster, "m1", "--", "sh", "-c", "echo >> /log; wc -l < /log")) == nth


def fork(farm: Scratch, cluster: str, _: int) -> None:
    (copy,) = rows(farm, "fork", cluster, "--paused")
    assert rows(farm, "resume", copy["id"], "--until", "20s")[0]["clock_ns"] == 20 * 10**9
    farm.lockstep("rm", copy["id"])


def step(farm: Scratch, cluster: str, nth: int) -> None:
    assert rows(farm, "resume", cluster, "--until", f"{nth * 50}s")[0]["clock_ns"] == nth * 50 * 10**9


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--stops", type=int, default=12, help="how many times an agent is stopped")
    parser.add_argument("--repeat", type=int, default=6, help="how often each episode is run")
    parser.add_argument("episodes", nargs="*", type=os.path.abspath, default=[REPOSITORY / "examples/etcd"])
    options = parser.parse_args()
    with scratch_for(options.lockstep) as scratch, scratch.farm(options.hosts) as (farm, _):
        done, counts = threading.Event(), Counter[str]()

        def call(work: Callable[[Scratch, str, int], None], spread: int) -> None:
            (last,) = rows(farm, "start", tickers, "--spread", spread, "--until", "1s")
            for nth in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
                work(farm, last["id"], nth)
                (status,) = rows(farm, "status", last["id"])
                assert status["clock_ns"] >= last["clock_ns"] and status["report"] is None, (last, status)
                hosts = [[member["host"] for member in it["members"].values()] for it in (last, status)]
                counts.update({work.__name__: 1, "moves seen": hosts[0] != hosts[1]})
                last = status
            log = rows(farm, "warps", last["id"])
            assert [warp["seq"] for warp in log] == list(range(1, last["warps"] + 1))

        tickers, took = farm.write(TICKERS), []
        farm.lockstep("run", *options.episodes, "--repeat", options.repeat, "--detach", "--batch", "load")
        with ThreadPoolExecutor(8) as pool:
            callers = [pool.submit(call, work, spread) for work in (hold, command, fork, step) for spread in (1, 2)]
            try:
                for _ in range(options.stops):
                    time.sleep(2)
                    up = [host for host in rows(farm, "hosts") if host["state"] == "up"]
                    host = max(up, key=lambda host: host["clusters"])
                    began, agent = time.monotonic(), os.pidfd_open(host["pid"])
                    signal.pidfd_send_signal(agent, signal.SIGTERM)
                    select.select([agent], [], [])
                    os.close(agent)
                    took.append(time.monotonic() - began)
                    (batch,) = rows(farm, "batches")
                    print(f"{host['name']}: {host['clusters']} clusters, {took[-1]:.1f} s, batch {batch['state']}")
            finally:
                done.set()
        problems = [repr(error) for caller in callers if (error := caller.exception())]
        reports = rows(farm, "collect", "load")
        problems += [reason for report in reports for reason in report["retries"]]
        replays = rows(farm, "replay", "out")
        assert sorted(report["digest"] for report in replays) == sorted(report["digest"] for report in reports)
        print(f"an agent left in {statistics.median(took):.1f} s, and {max(took):.1f} s at most")
        print(f"{len(reports)} verdicts; callers: {dict(counts)}; {len(problems)} problems", *problems, sep="\n")
        sys.exit(bool(problems))


if __name__ == "__main__":
    main()
