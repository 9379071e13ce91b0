#!/bin/bash
# Known issue: One team's submission of 62 kB, whose sweeps have many `mute` patterns, takes gigabytes and stops the agent for so long that its host is lost, with another team's running episode.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 gives only the first sweep its patterns.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
[ -n "$LOCKSTEP_BIN" ] && [ -f "$LOCKSTEP_TREE/reproducers/nodes.py" ] || { echo "it needs LOCKSTEP_BIN and LOCKSTEP_TREE"; exit 2; }
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 - <<'END'
import http.client, json, subprocess, threading, time
from nodes import BINARY, CONTROL, COULD_NOT_RUN, done, run, until

def peak_mib(process):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{process.pid}/status") if line.startswith("VmHWM"))

def ask(farm, token, method, path, body=None):
    connection = http.client.HTTPConnection(farm.address, timeout=200)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request(method, f"/v1/{path}", body and json.dumps(body), headers)
    reply = connection.getresponse()
    return reply.status, reply.read()

def steps(farm):
    agent = farm.start()
    red, blue = (farm.must("token", "create", "--team", team) for team in ["red", "blue"])
    open("red.toml", "w").write(
        'fork_at = "1s"\n[[member]]\nname = "m"\ncommand = ["sleep", "50"]\nverdict = true\n'
        '[[member]]\nname = "n"\ncount = 2\ncommand = ["sleep", "500"]\n[[sweep]]\ncount = 1\n')
    open("blue.toml", "w").write('warp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "2000"]\nverdict = true\n')
    episode, others = (json.loads(farm.must("check", "--json", file)) for file in ["red.toml", "blue.toml"])
    patterns = lambda sweep: [rf"\w{{15}} {sweep}-{nth}" for nth in range(100) if not (CONTROL and sweep)]
    episode["sweeps"] = [episode["sweeps"][0] | {"mute": patterns(sweep)} for sweep in range(30)]
    ask(farm, blue, "PUT", "batches/long", {"episodes": [others], "repeat": 1})
    running = lambda: {cluster["id"] for cluster in json.loads(ask(farm, blue, "GET", "clusters")[1])}
    first = until(running, 20, "the other team's episode")
    body = {"episodes": [episode], "repeat": 1}
    status, _ = ask(farm, red, "PUT", "batches/mutes", body)
    is_lost = lambda: any(host["state"] == "lost" for host in farm.get("hosts") or [])
    has_ended = lambda: (farm.get("batches/mutes@red") or {}).get("state") == "finished"
    was_lost = status == 200 and until(lambda: "lost" if is_lost() else has_ended(), 60) == "lost"
    leaders, agents = peak_mib(farm.started[0]), peak_mib(agent)
    is_kept = not was_lost and first <= running()
    done(int(not is_kept or leaders > 1024), f"a request of {len(json.dumps(body)) >> 10} kB got {status}; the leader took {leaders} MiB and the agent {agents}; "
         f"the host was {'' if was_lost else 'not '}lost, and the other team's run {'goes on' if is_kept else 'was lost'}")

run(steps)
END
