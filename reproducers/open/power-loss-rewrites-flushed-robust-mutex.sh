#!/bin/sh
# Known issue: False pass: the kernel stores into a flushed file after the power is cut.
# A process locks a robust mutex that lives in a mapped file, and flushes the file. Nothing stores to it afterwards, and the power fails.
# Expected: the file is as it was flushed (D2), so the mutex is still held by a thread that no longer exists: the state that hangs such programs
# on a real machine, where no code runs after the cut. It tries 12 power losses, with the seed's own choices. CONTROL=1 uses a mutex that is not robust.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    int fd = open("/var/locks", O_RDWR | O_CREAT, 0644), copy = open("/var/copy", O_RDWR | O_CREAT, 0644);
    struct { int boots, changed; pthread_mutex_t flushed; } state = {0};
    read(copy, &state, sizeof state);
    ftruncate(fd, 4096);
    pthread_mutex_t *mutex = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    state.changed += memcmp(mutex, &state.flushed, sizeof *mutex) != 0;
    if (state.boots++ == 12) {
        printf("%s: the flushed file had changed after %d of 12 power losses\n", state.changed ? "WRONG" : "RIGHT", state.changed);
        return 0;
    }
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind), pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    if (!atoi(getenv("CONTROL"))) pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(mutex, &kind), pthread_mutex_lock(mutex);
    state.flushed = *mutex;
    pwrite(copy, &state, sizeof state, 0);
    msync(mutex, 4096, MS_SYNC), sync();
    dprintf(open("/run/lockstep/fault", O_WRONLY), "restart = \"m\"\n");
    pause();
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread "$d/a.c" -o "$d/app/a" || { echo "harness: cannot compile"; exit 2; }
cat > "$d/e.toml" <<END
limit = "1h"
real_limit = "60s"
guest_faults = true
seed = 1
[[member]]
name = "m"
command = ["/app/a"]
env = { PYTHONPATH = "/run/lockstep", CONTROL = "${CONTROL:-0}" }
files = { "/app" = "app" }
verdict = true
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
