#!/bin/sh
# Known issue: Many small files give a false kill for memory.
# A program makes 100-byte files until the disk is full, in a member with 64 MiB of memory and 1,536 MiB of disk. Expected: it gets ENOSPC
# (D6; the disk manual: there is room for one file to each 4 KiB of the cap), as on Linux, where inodes are cache. CONTROL=1 makes files of 1 MiB.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static char name[99], data[1 << 20];
int main(void) {
    int count = 0, bytes = atoi(getenv("CONTROL")) ? sizeof data : 100;
    for (;; count++) {
        if (count % 1000 == 0) sprintf(name, "/var/%d", count / 1000), mkdir(name, 0755);
        sprintf(name, "/var/%d/%d", count / 1000, count);
        int fd = creat(name, 0644);
        if (fd < 0 || write(fd, data, bytes) < 0) break;
        close(fd);
    }
    printf("%s: error %d after %d files\n", errno == ENOSPC ? "RIGHT" : "WRONG", errno, count);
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
memory = "64MiB"
disk = "1536MiB"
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
