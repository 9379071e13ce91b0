#!/bin/sh
# Known issue: It counts a split shared mapping twice.
# Expects: a group's memory is the pages that its processes have touched, each once (docs/containers.md, "Control groups"),
# so processes that share 60 MiB live under a `memory.max` of 100 MiB, as on Linux. Here a worker that changes one page of the
# shared mapping, with mprotect or munmap, has all the rest counted a second time, and is killed.
# CONTROL=1 leaves that call out.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
cat > pod.py << 'E'
import ctypes, mmap, os, sys, time
def put(name, text):
    with open("/sys/fs/cgroup/" + name, "w") as file: file.write(text)
put("cgroup.subtree_control", "+memory"); os.mkdir("/sys/fs/cgroup/pod")
put("pod/memory.max", str(100 << 20))
def server(change):
    put("pod/cgroup.procs", "0")
    shared = mmap.mmap(-1, 60 << 20)
    for at in range(0, len(shared), 4096): shared[at] = 1
    if not (worker := os.fork()):
        if sys.argv[1] != "1": assert change(ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(shared)))) == 0
        time.sleep(1)
        sum(range(3_000_000))
        os.getppid(); os._exit(0)
    os._exit(os.waitpid(worker, 0)[1] != 0)
libc, killed = ctypes.CDLL(None), []
changes = {"mprotect": lambda at: libc.mprotect(at, 4096, mmap.PROT_READ), "munmap": lambda at: libc.munmap(at, 4096)}
for name, change in changes.items():
    if not (pid := os.fork()): server(change)
    if os.waitpid(pid, 0)[1]: killed.append(name)
    time.sleep(3)
print("BUG: 60 MiB of shared memory went past a limit of 100 MiB after " + ", ".join(killed) if killed else "nobody was killed")
E
printf '[[member]]\nname = "m"\nverdict = true\ncommand = ["python3", "/pod.py", "%s"]\nfiles = { "/pod.py" = "pod.py" }\n' "${CONTROL:-0}" > e.toml
"$LOCKSTEP_BIN" run e.toml || exit 2
cat out/e/m.stdout; ! grep -q BUG out/e/m.stdout
