#!/usr/bin/env python3
"""Runs one team's 200 tiny episodes on a full farm of 30 teams, one of which has 1,000 batches.

All episodes are alike. So the farm's verdicts meanwhile say how long that took, however fast the machine is.
"""

import json
import urllib.request
from typing import Any

from harness import Scratch, flags, member, scratch_for

TEAMS, BATCHES, EPISODES = 30, 1000, 200


def call(farm: Scratch, token: str, method: str, path: str, body: object = None) -> Any:
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"{farm.env['LOCKSTEP_SERVER']}/v1/{path}", data, headers, method=method)
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


def main() -> None:
    with scratch_for(flags(__doc__).parse_args().lockstep) as scratch, scratch.farm() as (farm, _):
        operator = farm.env["LOCKSTEP_TOKEN"]
        grants = [{"team": f"t{nth}", "can": ["submit", "read"]} for nth in range(TEAMS)]
        newcomer, splitter, *others = [call(farm, operator, "POST", "tokens", grant)["token"] for grant in grants]
        file = farm.write(member("m", ["true"], verdict=True))
        submission = {"episodes": [json.loads(farm.lockstep("check", "--json", file))], "repeat": 100_000}
        for nth, token in enumerate([*others, *[splitter] * BATCHES]):
            call(farm, token, "PUT", f"batches/b{nth}", submission)

        def passed() -> int:
            return sum(batch["passed"] for batch in call(farm, operator, "GET", "batches"))

        before = passed()
        farm.lockstep("run", file, "--repeat", EPISODES, "--token", newcomer)
        meanwhile = passed() - before
        print(f"{meanwhile} verdicts meanwhile: {meanwhile / (TEAMS * EPISODES):.2f} times as long as on its share")


if __name__ == "__main__":
    main()
