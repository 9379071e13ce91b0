#!/bin/sh
# Known issue: 13 MiB of mapped stores fill a disk of 4 GiB.
# A program maps a sparse file of 32 GiB, as a hash table or a disk image, and stores 2,000 records of 8 KiB at scattered places: 16 MiB in all.
# The member has the default caps. Expected: it passes and the file takes about 16 MiB, as on Linux (D6: holes are free, and only a full disk
# gives SIGBUS). CONTROL=1 writes the records with pwrite.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
static volatile int count;
static int fd;
static void end(int signal) {
    struct stat status;
    fstat(fd, &status);
    dprintf(1, "%s after %d records (%d MiB), and the file takes %ld MiB\n", signal ? "WRONG: SIGBUS" : "RIGHT: done", count, count / 128, status.st_blocks >> 11);
    _exit(0);
}
int main(void) {
    long size = 32L << 30;
    char record[8192];
    memset(record, 1, sizeof record), signal(SIGBUS, end);
    ftruncate(fd = open("/var/table", O_RDWR | O_CREAT, 0644), size);
    char *table = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    for (; count < 2000; count++) {
        long at = random() % (size / sizeof record) * sizeof record;
        if (atoi(getenv("CONTROL"))) pwrite(fd, record, sizeof record, at);
        else for (int i = 0; i < sizeof record; i++) ((volatile char *)table)[at + i] = record[i];
    }
    end(0);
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
