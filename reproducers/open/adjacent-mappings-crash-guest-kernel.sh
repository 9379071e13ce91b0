#!/bin/sh
# Known issue: Two adjacent mappings of one file panic the guest kernel.
# A program rewrites a file (O_TRUNC), maps its second half, closes the descriptor and stores. Then it opens the file again and
# maps the first half, which lands just below. Expected: both mappings work, as on Linux (G1; B9: an ordinary program gets a
# verdict). CONTROL=1 keeps the first descriptor open.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
d=$(mktemp -d) && trap 'rm -rf "$d"' EXIT && mkdir "$d/app" || exit 2
export XDG_CACHE_HOME="$d/cache"
cat > "$d/a.c" <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
#define HALF (1 << 20)
int main(void) {
    close(open("/var/table", O_WRONLY | O_CREAT, 0644));
    int fd = open("/var/table", O_RDWR | O_TRUNC);
    ftruncate(fd, 2 * HALF);
    char *second = mmap(0, HALF, PROT_READ | PROT_WRITE, MAP_SHARED, fd, HALF);
    if (!atoi(getenv("CONTROL"))) close(fd);
    second[0] = 2;
    fd = open("/var/table", O_RDWR);
    char *first = mmap(0, HALF, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), a = 0, b = 0;
    first[0] = 1;
    pread(fd, &a, 1, 0), pread(fd, &b, 1, HALF);
    puts(a == 1 && b == 2 ? "RIGHT: both mappings work" : "WRONG: the file lacks what was stored");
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
