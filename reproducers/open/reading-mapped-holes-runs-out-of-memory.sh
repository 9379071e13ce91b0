#!/bin/sh
# Known issue: So does reading holes through a mapping.
# A program maps a sparse file of 1,500 MiB, which holds one page, and reads through it, as a scan of a preallocated table or log does.
# The member has 256 MiB of memory and as much disk. Expected: it passes, as on a Linux machine of that size, where such pages are clean
# cache (D6: holes are free; G7, B9). CONTROL=1 reads the file with pread.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    long size = 1500L << 20, sum = 0;
    int fd = open("/var/sparse", O_RDWR | O_CREAT, 0644), control = atoi(getenv("CONTROL"));
    ftruncate(fd, size), pwrite(fd, "\1", 1, size / 2);
    volatile char *view = mmap(0, size, PROT_READ, MAP_SHARED, fd, 0);
    for (long at = 0; at < size; at += 4096) {
        char byte;
        if (control) pread(fd, &byte, 1, at); else byte = view[at];
        sum += byte;
    }
    for (volatile long i = 0; i < 300000000; i++) {}
    puts(sum == 1 ? "RIGHT: the scan ended" : "WRONG: the scan read other bytes");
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
disk = "256MiB"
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
