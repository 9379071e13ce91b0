#!/usr/bin/env python3
"""Times each command on a small episode and on very large ones. It needs about 5 GB under TMPDIR."""

import os
import statistics
import subprocess
import sys
import tempfile
import time

from harness import Scratch, flags, member, scratch_for

EPISODES = {
    "small": "print qq(tick $_\\n) and sleep 10 for 1..50",
    "warps": "select undef, undef, undef, 0.001 for 1..1_000_000",
    "output": "for (1..1000) { print qq($_ @{[q(x) x 94]}\\n) x 10_000; sleep 1 }",
    "results": "print qq(done\\n)",
}
RESULTS = 40_000


def timed(farm: Scratch, command: str, rounds: int = 1) -> str:
    """Prints a command's median time and peak memory, and gives the start of its output."""
    seconds = []
    for _ in range(rounds):
        with tempfile.TemporaryFile() as output:
            started = time.perf_counter()
            child = subprocess.Popen(
                [farm.binary, *command.split()], cwd=farm.folder, env=farm.env, stdin=subprocess.DEVNULL, stdout=output
            )
            _, status, usage = os.wait4(child.pid, 0)
            seconds.append(time.perf_counter() - started)
            if status:
                sys.exit(f"lockstep {command} failed")
            output.seek(0)
            printed = output.read(1000).decode().strip()
    print(f"{statistics.median(seconds) * 1e3:10.1f} ms {usage.ru_maxrss >> 10:5} MiB  {command}", flush=True)
    return printed


def inspect(farm: Scratch, source: str, rounds: int) -> None:
    for command in ["logs {}", "logs {} --json", "logs {} --since 990s", "explain {}", "timeline {}"]:
        timed(farm, command.format(source), rounds)


def one_episode(farm: Scratch, name: str) -> None:
    rounds = 5 if name == "small" else 1
    timed(farm, f"check {name}.toml", rounds)
    timed(farm, f"run {name}.toml --server=", rounds)
    inspect(farm, f"out/{name}", rounds)
    timed(farm, f"run {name}.toml", rounds)
    cluster = timed(farm, f"start {name}.toml --until 5s")
    timed(farm, f"resume {cluster} --until 1h")
    inspect(farm, cluster, rounds)
    for command in ["status {}", "warps {}", "exec {} main true", "hold {} true", "fault {} heal", "pause {}"]:
        timed(farm, command.format(cluster), rounds)
    timed(farm, f"rm {timed(farm, f'fork {cluster} --paused')}")
    timed(farm, f"resume {cluster}")
    timed(farm, f"wait {cluster}")
    timed(farm, f"logs {cluster} --since 991s")
    timed(farm, f"rm {cluster}")


def many_results(farm: Scratch, name: str) -> None:
    timed(farm, f"run {name}.toml --repeat {RESULTS} --batch many --detach")
    timed(farm, "collect many --brief --out first")
    for command in [
        "collect many --brief --out brief --junit junit.xml",
        "collect many --out all",
        "batches",
        "status",
    ]:
        timed(farm, command)
    timed(farm, "cancel many --delete")


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("cases", nargs="*", default=list(EPISODES), help=", ".join(EPISODES))
    options = parser.parse_args()
    with scratch_for(options.lockstep) as scratch, scratch.farm() as (farm, _):
        for name in options.cases:
            print(f"# {name}")
            measure, tail = (many_results, "") if name == "results" else (one_episode, "; sleep 7200")
            farm.write("limit = '1d'\n" + member("main", ["perl", "-e", EPISODES[name] + tail], verdict=True), name)
            measure(farm, name)


if __name__ == "__main__":
    main()
