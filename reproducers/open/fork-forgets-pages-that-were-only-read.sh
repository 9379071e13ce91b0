#!/bin/bash
# Known issue: A fork forgets which anonymous pages were only read, so `mincore` can answer a forked branch and `--branch` differently.
# CONTROL=1 writes the pages.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > a.c <<'END'
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    unsigned char resident;
    volatile char *map = mmap((void *)0x200000000, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (CONTROL) *map = 1; else *map;
    sleep(2);
    mincore((void *)map, 4096, &resident);
    printf("resident: %d\n", resident);
}
END
cc -w -DCONTROL="${CONTROL:-0}" a.c -o a || exit 2
cat > e.toml <<'END'
computing = "free"
seed = 1
date = "2027-01-01T00:00:00Z"
fork_at = "1s"
member = [{ name = "m", command = ["/a"], files = { "/a" = "a" }, verdict = true }]
branch = [{ name = "a" }, { name = "b" }]
END
"$LOCKSTEP_BIN" run e.toml --fresh && "$LOCKSTEP_BIN" run e.toml --fresh --branch a --out alone || exit 2
diff out/e.a/m.stdout alone/e.a/m.stdout
