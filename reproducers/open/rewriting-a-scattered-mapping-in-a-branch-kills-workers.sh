#!/bin/sh
# Known issue: Forked processes each get a copy of the pages that they shared in a private mapping, if the file changes in over 8,000 gaps between those. That needs a fork of the cluster since theirs, or a mapping of a read-only descriptor that is larger than the member's memory.
# Expects (B9, G7, sandbox.md): 48 MiB that five processes share since a fork count once. CONTROL=1 writes to another file.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
cat > p.c <<'T'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    size_t size = 96 << 20; int status, killed = 0, file = open("/w/table", O_RDONLY);
    char *table = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    if (table == MAP_FAILED) return 2;
    for (size_t at = 4096; at < size; at += 8192) memset(table + at, 7, 4096);
    for (int i = 0; i < 4; i++) if (!fork()) { sleep(5); _exit(table[size - 1] != 7); }
    sleep(2);
    int to = CONTROL ? open("/w/other", O_RDWR | O_CREAT, 0600) : open("/w/table", O_RDWR);
    static char zeroes[1 << 20];
    for (size_t at = 0; at < size; at += 1 << 20) if (pwrite(to, zeroes, 1 << 20, at) != 1 << 20) return 2;
    while (wait(&status) > 0) killed += status != 0;
    printf("%d workers died\n", killed);
    return killed != 0;
}
T
cc -O1 -DCONTROL="${CONTROL:-0}" p.c -o p && head -c 100663296 /dev/zero | tr '\0' x > table || exit 2
cat > e.toml <<'T'
limit = "1m"
computing = "free"
fork_at = "1500ms"
[[member]]
name = "m"
memory = "96MiB"
files = { "/p" = "p", "/w/table" = "table" }
command = ["/p"]
verdict = true
[[branch]]
name = "a"
[[branch]]
name = "b"
T
timeout 55 "$LOCKSTEP_BIN" run e.toml --out out > run.txt 2>&1; code=$?
cat run.txt out/*/m.stdout
[ $code = 0 ] && exit 0
grep -qi "memory" run.txt && exit 1; exit 2
