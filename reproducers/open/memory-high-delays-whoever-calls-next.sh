#!/bin/bash
# Known issue: A cgroup's delay for passing `memory.high` can fall on a neighbour of the process that grew, and holds up its signal handlers.
# CONTROL=1 sets a limit that is not reached.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
int main(void) {
    static char piece[1 << 16];
    int ends[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    // The child takes all its pages within one call, which never returns.
    if (!fork()) return recv(ends[0], malloc(64 << 20), 64 << 20, MSG_WAITALL);
    time_t began = time(0);
    for (int round = 0; round < 768; round++) write(ends[1], piece, sizeof piece);
    puts(time(0) - began > 60 ? "stalled" : "fine");
}
END
cc -w a.c -o a || exit 2
cat > t.sh <<'END'
cd /sys/fs/cgroup; echo +memory > cgroup.subtree_control; mkdir g
if [ "$CONTROL" = 1 ]; then echo 200M; else echo 16M; fi > g/memory.high
echo 0 > g/cgroup.procs; exec /a
END
cat > e.toml <<END
limit = "1h"
member = [{ name = "m", command = ["sh", "-e", "/t.sh"], env = { CONTROL = "${CONTROL:-0}" }, files = { "/t.sh" = "t.sh", "/a" = "a" }, verdict = true }]
END
"$LOCKSTEP_BIN" run e.toml --computing free --seed 1 --date 2027-01-01T00:00:00Z || exit 2
cat out/e/m.stdout
! grep -q stalled out/e/m.stdout
