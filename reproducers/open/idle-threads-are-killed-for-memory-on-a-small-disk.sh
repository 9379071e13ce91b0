#!/bin/bash
# Known issue: A process with thousands of idle threads is killed for memory while it uses a sixth of its `memory`, since each thread counts with all 128 KiB of the guest kernel's stack for it, which it has hardly touched.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves the `disk` at its default.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
cat > a.c <<'END'
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static pthread_t threads[8500];
static void *idle(void *unused) { sleep(20); return unused; }
int main(void) {
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 65536);
    for (int i = 0; i < 8500; i++) if (pthread_create(threads + i, &small, idle, 0)) return 1;
    for (int i = 0; i < 8500; i++) pthread_join(threads[i], 0);
}
END
gcc -O1 -pthread a.c -o a || { echo "cannot compile"; exit 2; }
cat > e.toml <<'END'
real_limit = "100s"
[[member]]
name = "m"
memory = "384MiB"
files = { "/a" = "a" }
command = ["/a"]
verdict = true
END
[ "${CONTROL:-0}" = 1 ] || echo 'disk = "100MiB"' >> e.toml
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
head -n 3 log
[ $code = 0 ] && { echo "right: 8,500 threads fit in 384 MiB"; exit 0; }
kill=$(grep -m 1 -o 'out of memory: [^;]*' log) || { echo "could not run: exit code $code"; exit 2; }
echo "wrong: in a member of 384 MiB, $kill"; exit 1
