#!/bin/sh
# Known issue: A small supervisor is killed for its worker's memory.
# In a member of 256 MiB, a supervisor that uses 10 MiB starts a worker, which stores to 600 MiB of a private mapping of a file (copy-on-write).
# Expected: the worker is killed and the supervisor lives, as on Linux (G7: the largest process is killed). CONTROL=1 gives the worker anonymous memory.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static void take(long mebibytes, int fd) {
    volatile char *memory = mmap(0, mebibytes << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
    for (long at = 0; at < mebibytes << 20; at += 4096) memory[at] = 1;
}
int main(void) {
    int status, fd = open("/var/table", O_RDWR | O_CREAT, 0644);
    ftruncate(fd, 100 << 20);
    if (!fork()) {
        sleep(1);
        for (int i = 0; i < 6; i++) take(100, atoi(getenv("CONTROL")) ? -1 : fd);
        for (volatile long i = 0; i < 500000000; i++) {}
        _exit(0);
    }
    take(10, -1);
    wait(&status);
    puts(status ? "RIGHT: the worker was killed" : "WRONG: the worker lived");
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread "$d/a.c" -o "$d/app/a" || { echo "harness: cannot compile"; exit 2; }
cat > "$d/e.toml" <<END
limit = "1h"
real_limit = "60s"
guest_faults = true
[[member]]
name = "m"
command = ["/app/a"]
env = { PYTHONPATH = "/run/lockstep", CONTROL = "${CONTROL:-0}" }
files = { "/app" = "app" }
verdict = true
memory = "256MiB"
END
timeout 110 "$LOCKSTEP_BIN" run "$d/e.toml" --out "$d/out" > "$d/log" 2>&1
status=$?
said=$(grep -h '^RIGHT\|^WRONG' "$d"/out/*/m.stdout 2>/dev/null | tail -n 1)
case "$status $said" in
"0 RIGHT"*) printf '%s\n' "$said"; exit 0 ;;
*" WRONG"*) printf '%s\n' "$said"; exit 1 ;;
esac
cat "$d/log"
if grep -q '^CLUSTER-FAILED' "$d/log"; then
    echo "WRONG: the cluster failed:$(sed -n 2,3p "$d/log" | tr -s ' \n' ' ')"; exit 1
fi
if grep -q 'out of memory' "$d/log"; then
    echo "WRONG:$(grep -m 1 'out of memory' "$d/log" | tr -s ' ')"; exit 1
fi
echo "harness: the guest gave no answer"; exit 2
