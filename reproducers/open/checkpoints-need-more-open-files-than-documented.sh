#!/bin/bash
# Known issue: On a host with the 8 open files for each member that the manual asks for, a long run silently stores no checkpoint, and loses all its progress with its host.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 allows 40 open files for each member, in place of 10.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

GUEST = """#include <stdio.h>
#include <unistd.h>
int main() { for (int i = 0; i < 1200; i++) printf("%2000d\\n", i), fflush(0), fprintf(stderr, "%d\\n", i), usleep(10000); }"""

def steps(farm):
    farm.env["HOME"] = farm.folder
    subprocess.run("cc -O2 -x c -o m -".split(), input=GUEST, text=True, check=True)
    farm.spawn("controller", "--listen", farm.address, "--data", "controller")

    def agent():
        line = ["prlimit", f"--nofile={2000 if CONTROL else 500}", BINARY, "agent", "--name", "a", "--listen", "127.0.0.1:0", "--data", "a"]
        farm.started.append(subprocess.Popen([*line, "--checkpoint-every", "2s"], env=farm.env, stderr=open("log", "a")))
        return farm.started[-1]

    first = agent()
    until(lambda: any(host["state"] == "up" for host in farm.get("hosts") or []), 40, "the host")
    open("e.toml", "w").write('warp = "off"\n[[member]]\nname = "m"\ncount = 50\ncommand = ["/m"]\nfiles = { "/m" = "m" }\nverdict = true\n')
    farm.must("run", "e.toml", "--batch", "soak", "--detach")
    until(lambda: open("log").read().count("a checkpoint is") >= 3, 60, "three tries at a checkpoint")
    first.kill()
    first.wait()
    log = open("log").read()
    agent()
    farm.must("collect", "soak")
    report = json.load(open("out/e/report.json"))
    if report["attempts"] < 2:
        done(COULD_NOT_RUN, f"harness: it took {report['attempts']} attempts")
    at = report.get("resumed_at_seconds")
    done(int(not at and not report["notices"]), f"{log.count('Too many open files')} checkpoints ran out of files; the last attempt began at {at or 0} s, with {len(report['notices'])} notices")

run(steps)
PY
