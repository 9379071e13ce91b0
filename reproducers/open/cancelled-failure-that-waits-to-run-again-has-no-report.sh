#!/bin/bash
# Known issue: A failed episode has no report if its host is lost before it hands in its files, and the batch is cancelled before the episode runs again.
# CONTROL=1 cancels before the farm has found the host lost.
# Needs luck: The agent must die after the leader has heard of the failure, and before the files are handed in.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'END'
import glob, json, time
from pathlib import Path
from nodes import CONTROL, done, run, until

EPISODE = '''
[[member]]
name = "server"
command = ["sleep", "1000"]
[[member]]
name = "test"
command = ["sh", "-c", "sleep 5; echo lost a write; head -c 200M /dev/urandom >/tmp/dump; exit 1"]
results = ["/tmp/dump"]
verdict = true
'''

def steps(farm):
    agent = farm.start()
    Path("e.toml").write_text(EPISODE)
    farm.must("run", "e.toml", "--batch", "x", "--detach")
    end = time.monotonic() + 60
    while not glob.glob("a/work/clusters/*/.failure-1") and time.monotonic() < end:
        time.sleep(0.005)
    time.sleep(0.1)   # the leader hears of the failure, and its files are still being collected
    agent.kill(), agent.wait()
    farm.must("drain", "a")
    if not CONTROL:
        farm.spawn("agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a")
        until(lambda: farm.get("batches/x")["running"] == 0, 30, "the loss")
    if farm.get("batches/x")["state"] != "running":
        done(0, "no luck: the agent died too late")
    farm.must("cancel", "x")
    got = farm.command("collect", "x", seconds=90)
    if got.returncode == 3:
        done(0, "no luck: the agent died too early")
    failed = farm.get("batches/x")["failed"]
    reports = [json.load(open(it))["outcome"] for it in glob.glob("out/*/report.json")]
    done(int("fail" not in reports), f"exit {got.returncode}, {failed} failed, reports {reports}: {got.stdout.strip()[-200:]} {got.stderr.strip()[-200:]}")

run(steps)
END
