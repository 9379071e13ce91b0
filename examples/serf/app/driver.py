"""Asks some of Serf's agents whom they take to be alive, before, during and after the loss of zone c."""

import json
import subprocess
import sys
import time

from lockstep_guest import say, sleep_until, wait_for

AGENTS = [f"agent{nth}" for nth in range(int(sys.argv[1]))]
ALL = {"seed0", "seed1", "seed2", *AGENTS}
ZONE_C = set(AGENTS[::3])
WITNESSES = ["seed0", "agent1", "agent2", max(ALL - ZONE_C)]


def alive(witness: str) -> set[str]:
    command = ["serf", "members", "-format", "json", "-status", "alive", "-rpc-addr", f"{witness}:7373"]
    return {member["name"] for member in json.loads(subprocess.check_output(command))["members"]}


def expect(what: str, members: set[str], by: float) -> None:
    def is_agreed() -> bool:
        return all(alive(witness) == members for witness in WITNESSES)

    wait_for(what, is_agreed, within=by - time.monotonic(), every=2, ignoring=subprocess.CalledProcessError)
    say(f"{what} at {time.monotonic():.0f} s: {len(members)} are alive")


sleep_until(2)
expect("all have joined", ALL, by=60)
sleep_until(61)
expect("just zone c has failed", ALL - ZONE_C, by=180)
sleep_until(181)
expect("zone c is back", ALL, by=540)
