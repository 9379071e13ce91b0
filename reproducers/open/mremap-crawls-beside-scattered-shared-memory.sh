#!/bin/bash
# Known issue: Once a process has used a large table in shared memory at scattered places, each `mremap` of its private memory, as in a large `realloc`, takes tens of milliseconds of real time, so a program of 0.2 s reaches a `real_limit` of 20 s.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 touches 5,000 places in place of 30,000.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
cat > a.c <<'END'
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/mman.h>
int main(int count, char **words) {
    size_t pages = 131072;
    char *table = mmap(0, pages << 12, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int i = atoi(words[1]); i > 0; i--) table[random() % pages << 12]++;
    for (int request = 0; request < 3000; request++) {
        char *reply = mmap(0, 256 << 10, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        reply[0] = table[random() % pages << 12]++;
        munmap(mremap(reply, 256 << 10, 512 << 10, MREMAP_MAYMOVE), 512 << 10);
    }
}
END
gcc -O1 a.c -o a && ./a 30000 || { echo "cannot compile or run it on Linux"; exit 2; }
cat > e.toml <<END
real_limit = "20s"
[[member]]
name = "m"
files = { "/a" = "a" }
command = ["/a", "$([ "${CONTROL:-0}" = 1 ] && echo 5000 || echo 30000)"]
verdict = true
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
[ $code = 0 ] && { echo "right: $(head -n 1 log)"; exit 0; }
grep -q 'of real time' log || { head log; echo "could not run: exit code $code"; exit 2; }
echo "wrong: it reached its limit of real time: $(head -n 1 log)"; exit 1
