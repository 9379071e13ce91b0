#!/bin/bash
# Known issue: A fork or a save that takes over 4 s ends every `lockstep hold` on its source: the held command is killed, and `hold` exits with 3.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 forks just before the hold.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

# It has 4,000 mappings, so that a hundred members take as long to copy as a thousand.
GUEST = """#include <sys/mman.h>
#include <unistd.h>
int main() {
    char *p = mmap(0, 2000L * 8192, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long i = 0; i < 2000; i++) p[i * 8192] = 1, mprotect(p + i * 8192 + 4096, 4096, 0);
    for (;;) sleep(1);
}"""

def steps(farm):
    farm.env["HOME"] = farm.folder
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    subprocess.run("cc -O2 -x c -o m -".split(), input=GUEST, text=True, check=True)
    farm.start()
    open("e.toml", "w").write('limit = "100d"\n[[member]]\nname = "m"\ncount = 100\ncommand = ["/m"]\nfiles = { "/m" = "m" }\n')
    source = farm.must("start", "e.toml", "--until", "2s", "--fresh")
    farm.must("resume", source)
    fork = [BINARY, "fork", source, "--paused", "--count", "6"]
    if CONTROL:
        subprocess.run(fork, env=farm.env, stdout=subprocess.DEVNULL, check=True, timeout=200)
    wait = "touch held; for i in $(seq 2000); do test -e forked && exit; sleep 0.1; done"
    hold = subprocess.Popen([BINARY, "hold", source, "--", "sh", "-c", wait], env=farm.env, stderr=subprocess.PIPE, text=True)
    farm.started.append(hold)
    until(lambda: os.path.exists("held"), 30, "the hold")
    began = time.monotonic()
    subprocess.run(["sleep", "10"] if CONTROL else fork, env=farm.env, stdout=subprocess.DEVNULL, check=True, timeout=200)
    took = time.monotonic() - began
    open("forked", "w").close()
    said = hold.communicate(timeout=30)[1].strip()
    if hold.returncode == 0:
        done(0 if took > 5 else COULD_NOT_RUN, f"the hold lasted through {took:.1f} s")
    done(1 if "hold was lost" in said else COULD_NOT_RUN, f"the fork took {took:.1f} s, and `hold` exited with {hold.returncode}: {said}")

run(steps)
PY
