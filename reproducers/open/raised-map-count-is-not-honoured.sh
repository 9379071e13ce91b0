#!/bin/bash
# Known issue: A raised `vm.max_map_count` is not honoured for code, writable views of files, shared memory or large anonymous mappings.
# Expects: "Listed /proc/sys settings act, and any other change gets EINVAL" (G8). The program raises vm.max_map_count to 262,144,
# as Elasticsearch requires, and makes 70,000 mappings, half of them executable. Either the setting is refused or the mappings are made.
# CONTROL=1 makes 60,000. The program changes a setting, so it runs only in the guest.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p app; cat > a.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int wanted = atoi(getenv("CONTROL")) ? 60000 : 70000, made = 0;
    if (write(open("/proc/sys/vm/max_map_count", O_WRONLY), "262144", 6) < 0) return !puts("RIGHT: the setting was refused");
    while (made < wanted && mmap(0, 4096, made % 2 ? PROT_READ | PROT_EXEC : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) made++;
    printf("%s: with vm.max_map_count = 262144, %d of %d mappings were made\n", made == wanted ? "RIGHT" : "WRONG", made, wanted);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread  a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
cat > e.toml <<END
real_limit = "90s"
[[member]]
name = "m"
command = ["/app/a"]
env = { CONTROL = "$CONTROL" }
files = { "/app" = "app" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
