#!/bin/bash
# Expects: an episode that `rm` ends as it starts replays exactly, or its report says why not. An agent stalls, so that the removal comes first.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
exec python3 -B - <<'END'
import json, os, signal, sys, time
sys.path.insert(0, os.environ["LOCKSTEP_TREE"] + "/reproducers"); import nodes
def steps(farm):
    agent = farm.start()
    farm.spawn("agent", "--name", "b", "--listen", "127.0.0.1:0", "--data", "b")
    nodes.until(lambda: len(farm.get("hosts")) == 2, 300, "two hosts")
    open("e.toml", "w").write('warp = "off"\nspread = 2\n[[member]]\nname = "m"\ncount = 2\ncommand = ["sleep", "1h"]\nverdict = true\n')
    agent.send_signal(signal.SIGSTOP)
    farm.must("run", "e.toml", "--batch", "b", "--detach")
    removal = farm.spawn("rm", nodes.until(lambda: farm.get("clusters"), 300, "the cluster")[0]["id"])
    time.sleep(0.3)
    agent.send_signal(signal.SIGCONT)
    removal.wait()
    report = json.loads(farm.command("collect", "b", "--json").stdout or "{}")
    if report.get("cluster_seconds") == 0 and not report["not_replayable"]:
        again = farm.command("replay", report["folder"], "--out", "again")
        if "differs" in again.stdout + again.stderr:
            nodes.done(1, again.stdout)
    nodes.done(0, f"it ended at {report.get('cluster_seconds')} s: {report.get('not_replayable')}")
nodes.run(steps)
END
