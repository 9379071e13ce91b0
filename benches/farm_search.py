"""Counts the branches that a search on kubeadm gets in its first minutes, on a new farm with an agent for each core."""

import json
import os
import subprocess
import time

from harness import EXAMPLES_IMAGES, REPOSITORY, flags, scratch_for


def main() -> None:
    parser = flags(__doc__)
    mended = [str(REPOSITORY / "examples/hunts/statefulset.toml"), "--set=appendonly=yes", EXAMPLES_IMAGES]
    parser.add_argument("episode", nargs="*", default=mended, help="after --, a file's whole path and its flags")
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--trunk-memory", default="1536MiB", help="for each agent")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    shares = [[core] for core in sorted(os.sched_getaffinity(0))]
    with scratch_for(args.lockstep) as scratch, scratch.machines(shares, "--trunk-memory", args.trunk_memory) as farm:
        farm.lockstep("search", *args.episode, "--for=1d", f"--seed={args.seed}", "--batch=search", "--detach")
        time.sleep(args.seconds)
        farm.lockstep("cancel", "search")
        collect = [farm.binary, "collect", "search", "--json"]
        printed = subprocess.run(collect, cwd=farm.folder, env=farm.env, stdout=subprocess.PIPE, check=False).stdout
    status = json.loads(printed)
    verdicts = sum(status["outcomes"][name] for name in ["passed", "untried", "failed"])
    print(f"{verdicts} branches got a verdict on {len(shares)} agents: {verdicts * 3600 / args.seconds:.0f} an hour")
    print(status["outcomes"], status["coverage"]["core_seconds"], f"{status['signs']} signs", sep="\n")


main()
