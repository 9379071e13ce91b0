#!/bin/bash
# A process with 125 MiB of mapped files has them all listed for each `munmap` of a file and each reading of its memory.
# It goes by the bytes that the run reads, which include the host's page maps, and so not by real time.
# The figures must still follow what it loads. CONTROL=1 leaves the mappings and readings out.
# Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"; mkdir app
cat > a.c <<'END'
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
static long resident_mib(void) { long pages; FILE *it = fopen("/proc/self/statm", "r"); fscanf(it, "%*d %ld", &pages); fclose(it); return pages >> 8; }
static void *load(int fd, long from, long mapped, long used) {
    volatile char *data = mmap(0, mapped, PROT_READ, MAP_SHARED, fd, from);
    for (long at = 0; at < used; at += 4096) data[at];
    return (void *)data;
}
int main(int count, char **words) {
    static char block[1 << 20] = {1}; int fd = open("data", O_CREAT | O_RDWR, 0600); volatile char *heap = malloc(1000 * 4096);
    for (int i = 0; i < 125; i++) write(fd, block, sizeof block);
    for (int i = 0; i < 125; i++) load(fd, i << 20, 1 << 20, 1 << 20);
    for (int i = 0; i < 1000; i++) {
        if (!strcmp(words[1], "mappings")) munmap(load(fd, 0, 16 << 20, 1), 16 << 20);
        if (!strcmp(words[1], "readings")) sleep(1), heap[i * 4096] = 1, getrusage(RUSAGE_SELF, &(struct rusage){}), assert(resident_mib() >= 125);
    }
    long before = resident_mib(); void *more = load(fd, 0, 6 << 20, 6 << 20);
    assert(resident_mib() >= before + 4);
    munmap(more, 6 << 20); assert(resident_mib() <= before + 2);
}
END
gcc -O1 -w a.c -o app/a || exit 2
# Sampling can only miss bytes, so a slow machine cannot make this fail.
cat > watch.py <<'END'
import contextlib, pathlib, subprocess, sys, time
run, read = subprocess.Popen(sys.argv[1:]), {}
def sample(pid):
    with contextlib.suppress(OSError):
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            for child in (task / "children").read_text().split():
                sample(child)
            read[task] = int((task / "io").read_text().split()[1])
while run.poll() is None:
    sample(run.pid); time.sleep(0.005)
mib = sum(read.values()) >> 20
print(f"the run read {mib} MiB"); exit(run.returncode != 0 or mib > 100)
END
for load in mappings readings; do
    [ "$CONTROL" = 1 ] && load=no-$load
    printf '[[member]]\nname = "m"\ncommand = ["/app/a", "%s"]\nfiles = { "/app" = "app" }\nverdict = true\n' $load > $load.toml
    python3 watch.py "$LOCKSTEP_BIN" run $load.toml || shows=1
done
exit ${shows:-0}
