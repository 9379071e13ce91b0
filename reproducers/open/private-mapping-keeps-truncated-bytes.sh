#!/bin/sh
# Known issue: A private mapping keeps truncated bytes for good.
# A file is mapped privately and writably, and nothing is ever stored to the mapping. The file is truncated inside a page, and
# written again. Expected: the mapping shows the file's bytes, as on Linux (G1; the disk manual: a private mapping "sees writes, in
# each page that it has not made different"). CONTROL=1 leaves out the truncation.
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
    int fd = open("/var/file", O_RDWR | O_CREAT, 0644);
    pwrite(fd, "old head|old tail", 17, 0);
    char *view = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0), now[18] = "";
    if (!atoi(getenv("CONTROL"))) ftruncate(fd, 9);
    pwrite(fd, "new head|new tail", 17, 0);
    pread(fd, now, 17, 0);
    printf("%s: the file has \"%s\" and the mapping \"%.17s\"\n", memcmp(now, view, 17) ? "WRONG" : "RIGHT", now, view);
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
