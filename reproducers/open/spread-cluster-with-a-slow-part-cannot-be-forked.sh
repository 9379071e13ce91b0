#!/bin/bash
# Known issue: A spread cluster can never be forked, even while paused, if one host needs over 10 s longer than another to copy its members.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 has the same members on one host.
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec python3 -B - <<'PY'
from nodes import *

# Its processes have 8,000 mappings each, so that it takes as long to copy as a host's share of a large cluster.
GUEST = """#include <sys/mman.h>
#include <unistd.h>
int main() {
    char *p = mmap(0, 4000L * 8192, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long i = 0; i < 4000; i++) p[i * 8192] = 1, mprotect(p + i * 8192 + 4096, 4096, 0);
    for (int i = 0; i < 80 && fork() > 0; i++);
    for (;;) sleep(1000);
}"""
EPISODE = f"""spread = {1 if CONTROL else 2}
[[member]]
name = "large"
command = ["/m"]
files = {{ "/m" = "m" }}
[[member]]
name = "small"
command = ["sleep", "3000"]
"""

def steps(farm):
    farm.env["HOME"] = farm.folder
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    subprocess.run("cc -O2 -x c -o m -".split(), input=GUEST, text=True, check=True)
    farm.start()
    farm.spawn("agent", "--name", "b", "--listen", "127.0.0.1:0", "--data", "b")
    until(lambda: [host["state"] for host in farm.get("hosts") or []] == ["up", "up"], 40, "the second host")
    open("e.toml", "w").write(EPISODE)
    source = farm.must("start", "e.toml", "--until", "60s", "--fresh")
    began = time.monotonic()
    ran = farm.command("fork", source, "--paused", "--count", "4", seconds=220)
    took = time.monotonic() - began
    if ran.returncode == 0:
        done(0 if took > 13 else COULD_NOT_RUN, f"the fork succeeded after {took:.1f} s")
    done(1 if ran.returncode in (2, 3) else COULD_NOT_RUN, f"after {took:.1f} s, `fork` exited with {ran.returncode}: {ran.stderr.strip()}; its source is {farm.get(f'clusters/{source}')['state']}")

run(steps)
PY
