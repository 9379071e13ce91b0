#!/bin/bash
# Known issue: A kept trunk's dropped guest takes its replacement's turn: a lost attempt, or a hang of two minutes. It fails the `kept_trunks` tests now and then.
# Episodes that grow from a kept trunk lose attempts, or stall, on a healthy farm whose host is merely busy.
#
# Expected: nothing fails on this farm, so each episode runs once: no report has a retry or says `flaky` (promise Q6),
# and episodes with the same prefix go on sharing one boot (F6, F7). A busy host may only cost time.
#
# Trigger: a member that starts at the fork, and a sandbox's first process that has to wait for a core. A busy host
# does that now and then. To make it likely, those processes get the lowest priority here, beside busy loops.
# CONTROL=1 starts that member at the boot instead. All else, the priority and the loops included, is the same.
#
# Exits 1 if the bug shows, 0 if not, and 2 if the harness failed.
exec python3 - << 'END'
import glob, json, os, shutil, subprocess, sys, tempfile, time

binary, work = os.environ["LOCKSTEP_BIN"], tempfile.mkdtemp()
os.chdir(work)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
env = {name: value for name, value in os.environ.items() if name not in ("LOCKSTEP_SERVER", "LOCKSTEP_TOKEN")}
env["XDG_CACHE_HOME"] = work + "/cache"
start = "" if os.environ.get("CONTROL") else "start = '10s'"
with open("e.toml", "w") as file:
    file.write(f"""name = 'e'\nfork_at = '10s'
[[member]]\nname = 'server'\ncommand = ['sleep', '1000']
[[member]]\nname = 'driver'\n{start}\ncommand = ['sleep', '20']\nverdict = true
[[branch]]\nname = 'b'\n""")


def lockstep(*args):
    return json.loads(subprocess.run([binary, *args, "--json"], env=env, stdout=subprocess.PIPE, timeout=30).stdout)


def children(pid):
    found = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        try:
            found += map(int, open(path).read().split())
        except OSError:
            pass
    return found


def trial(started):
    started.append(subprocess.Popen([binary, "up", "--hosts", "1", "--data", "farm"], env=env, stdout=subprocess.DEVNULL))
    for _ in range(300):
        if os.path.exists("farm/env"):
            break
        time.sleep(0.1)
    env.update(line.removeprefix("export ").strip().split("=", 1) for line in open("farm/env") if "=" in line)
    if lockstep("run", "e.toml")["outcome"] != "pass":
        return 2, "HARNESS: the episode does not pass"
    time.sleep(0.5)
    firsts = [first for warden in children(lockstep("hosts")["pid"]) for first in children(warden)]
    if not firsts:
        return 2, "HARNESS: no trunk was kept"
    for first in firsts:
        os.sched_setscheduler(first, os.SCHED_IDLE, os.sched_param(0))
    spin = "import time\nend = time.monotonic() + 110\nwhile time.monotonic() < end: pass"
    started += [subprocess.Popen([sys.executable, "-c", spin]) for _ in range(4)]
    end, runs = time.monotonic() + 50, 0
    while runs < 40 and time.monotonic() < end:
        runs += 1
        try:
            report = lockstep("run", "e.toml")
        except subprocess.TimeoutExpired:
            return 1, f"BUG: run {runs} from the kept trunk did not end in 30 s"
        if report["retries"] or report["flaky"] or report["outcome"] != "pass":
            return 1, f"BUG: run {runs} from the kept trunk is {report['outcome']}, flaky={report['flaky']}, after {report['retries']}"
        if not report["shared_seconds"]:
            return 2, f"HARNESS: run {runs} did not use the kept trunk"
    return 0, f"OK: {runs} runs from the kept trunk passed at their first attempt"


started = []
try:
    code, words = trial(started)
except Exception as error:
    code, words = 2, f"HARNESS: {error!r}"
finally:
    for process in reversed(started):
        process.terminate()
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()
    shutil.rmtree(work, ignore_errors=True)
print(words)
sys.exit(code)
END
