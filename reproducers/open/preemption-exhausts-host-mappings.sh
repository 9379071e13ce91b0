#!/bin/sh
# Known issue: Preemption uses up the host's mappings, and an ordinary program is `cluster-failed`.
# A program reserves twelve arenas of 4 GiB, each with a guard page, as WebAssembly engines and allocators do. After making each it computes for a
# while, beside a thread that wakes every 20 ms, and then touches 12,000 scattered pages of it. It has about 50 mappings and 560 MiB in all.
# Expected: it passes, as on Linux (G1, T12; the limit is 65,000 mappings). CONTROL=1 touches each arena's first page before it computes.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile int beats;
static void *beat(void *unused) { for (;;) usleep(20000), beats++; }
int main(void) {
    long size = 4L << 30;
    pthread_t thread;
    pthread_create(&thread, 0, beat, 0);
    for (int count = 0; count < 12; count++) {
        volatile char *arena = mmap(0, size + 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        mprotect((char *)arena, size, PROT_READ | PROT_WRITE);
        if (atoi(getenv("CONTROL"))) arena[0] = 1;
        for (int until = beats + 2; beats < until;) {}
        for (int i = 0; i < 12000; i++) arena[random() % (size >> 12) << 12] = 1;
    }
    puts("RIGHT: all arenas were used");
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread "$d/a.c" -o "$d/app/a" || { echo "harness: cannot compile"; exit 2; }
cat > "$d/e.toml" <<END
limit = "1h"
real_limit = "100s"
guest_faults = true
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
