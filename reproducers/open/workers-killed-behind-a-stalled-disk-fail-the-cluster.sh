#!/bin/bash
# Known issue: A process that is killed for memory while it waits for a stalled disk keeps all its pages, but they no longer count, so workers that pile up behind a `stall` take the host's memory without bound, and the run ends as `cluster-failed` after four attempts.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 leaves out the stall.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d) && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"; mkdir "$HOME"
cat > a.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    int killed = 0, status;
    for (int job = 0; job < 60; job++) {
        if (!fork()) {
            char *data = memset(malloc(60 << 20), job + 1, 60 << 20);
            int file = open("/var/lib/job", O_WRONLY | O_CREAT, 0600);
            _exit(write(file, data + job, 4096) != 4096 || fsync(file));
        }
        sleep(1);
        while (waitpid(-1, &status, WNOHANG) > 0) killed += status != 0;
    }
    while (wait(&status) > 0) killed += status != 0;
    printf("%d workers were killed\n", killed);
}
END
gcc -O0 a.c -o a || { echo "cannot compile"; exit 2; }
cat > e.toml <<'END'
real_limit = "60s"
[[member]]
name = "m"
memory = "256MiB"
disk = "64MiB"
files = { "/a" = "a" }
command = ["/a"]
verdict = true
END
[ "${CONTROL:-0}" = 1 ] || cat >> e.toml <<'END'
[[fault]]
at = "2500ms"
disk = { member = "m", stall = true }
lasting = "50s"
END
timeout 280 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
grep -v 'out of memory' log | head -n 6
[ $code = 0 ] && { echo "right: the run passed"; exit 0; }
lost=$(grep -m 1 -o 'm was lost: .*' log) || { echo "could not run: exit code $code"; exit 2; }
echo "wrong: a member of 256 MiB ended the run as cluster-failed: $lost"; exit 1
