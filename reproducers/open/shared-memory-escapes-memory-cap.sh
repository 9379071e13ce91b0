#!/bin/sh
# Known issue: False pass: 1,000 MiB of shared memory live in a member of 256.
# A process fills 1,000 MiB of anonymous shared memory, in ten mappings, in a member that has 256 MiB. Expected: it is killed or refused, as on a
# Linux machine with no swap (G7: over `memory` the largest process is killed). CONTROL=1 uses private mappings.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    int status, kind = atoi(getenv("CONTROL")) ? MAP_PRIVATE : MAP_SHARED;
    if (!fork()) {
        for (int i = 0; i < 10; i++) {
            volatile char *memory = mmap(0, 100 << 20, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
            if (memory == MAP_FAILED) _exit(1);
            for (long at = 0; at < 100 << 20; at += 4096) memory[at] = 1;
            sleep(1);
        }
        for (volatile long i = 0; i < 500000000; i++) {}
        _exit(0);
    }
    wait(&status);
    puts(status ? "RIGHT: it was killed or refused" : "WRONG: a process held 1,000 MiB in a member of 256 MiB, and lived");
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
