#!/bin/bash
# Known issue: A control group kills for pages that were only read.
# Expects: a group that stays under `memory.max` has no process killed, as on Linux (K3, B9). Under a limit of 100 MiB, each of two
# processes in turn fills 70 MiB and frees it. Both then read a table of 70 MiB that was never written, which costs nothing on
# Linux.
# CONTROL=1 leaves out the filling.
# The program changes control groups, so it runs only in the guest. It is right on Linux 6.1 under QEMU.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p app; cat > a.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <sys/stat.h>
enum { MIB = 1 << 20 };
static void put(const char *path, const char *text) { int fd = open(path, O_WRONLY); if (write(fd, text, strlen(text)) < 0) exit(2); close(fd); }
static char *map(long size) { return mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static int control;
static void job(void);
/* Runs the job in a group of 100 MiB, and says whether anything there was killed for memory. */
static int is_killed(void) {
    char events[200] = ""; control = atoi(getenv("CONTROL"));
    put("/sys/fs/cgroup/cgroup.subtree_control", "+memory"); mkdir("/sys/fs/cgroup/job", 0755); put("/sys/fs/cgroup/job/memory.max", "100M");
    if (!fork()) { put("/sys/fs/cgroup/job/cgroup.procs", "0"); job(); _exit(0); }
    wait(0); read(open("/sys/fs/cgroup/job/memory.events", O_RDONLY), events, 199);
    return !strstr(events, "oom_kill 0");
}

static void job(void) {
    for (int worker = 0; worker < 2; worker++) if (!fork()) {
        sleep(2 * worker);
        if (!control) munmap(memset(map(70 * MIB), 1, 70 * MIB), 70 * MIB);
        sleep(4 - 2 * worker);
        volatile char *table = map(70 * MIB);
        for (long at = 0; at < 70 * MIB; at += 4096) table[at];
        sleep(1); _exit(0);
    }
    while (wait(0) > 0);
}
int main(void) { puts(is_killed() ? "WRONG: a process was killed under memory.max = 100M, in a group that never held over 71 MiB" : "RIGHT: none was killed"); }
END
gcc -O1 -w -D_GNU_SOURCE -pthread -fno-builtin a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["/app/a"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
