#!/bin/bash
# The fault: In a partly shared folder a power loss spares unflushed stores to a file that was unmapped but is still open, and the run still passes.
# CONTROL=1 lets no other service mount a file of the folder, so the store is lost and the run fails.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null && [ -x /bin/busybox ] || { echo "it needs LOCKSTEP_BIN and a static /bin/busybox"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap '[ -z "$pids" ] || { kill $pids; wait; } 2> /dev/null; cd /; rm -rf "$work"' EXIT
export HOME="$work/home" XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
mkdir -p home images; pids=
cannot() { echo "it could not run: $*"; exit 2; }
# Runs a file, with its output in `log` and its exit code in $code.
run() { rm -rf out; "$LOCKSTEP_BIN" run "$@" --images images > log 2>&1; code=$?; cat log; }
# Makes a root folder with BusyBox and `setup`.
box() {
    mkdir -p "$1/bin"; cp /bin/busybox "$1/bin"
    for name in $(/bin/busybox --list); do [ "$name" = busybox ] || ln -s busybox "$1/bin/$name"; done
    printf '%s\n' '#!/bin/sh' "echo '{\"antithesis_setup\": {\"status\": \"complete\"}}' >> \$ANTITHESIS_OUTPUT_DIR/sdk.jsonl" > "$1/bin/setup"; chmod +x "$1/bin/setup"
}
box images/box
gcc -static -w -o images/box/bin/app -x c - <<'END' || cannot "it needs gcc and a static libc"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    char seen[4] = "";
    int file = open("/p/db", O_RDWR | O_CREAT, 0644);
    if (read(file, seen, 3) == 3) return strcmp(seen, "new") ? puts("the store was lost"), 1 : 0;
    write(file, "old", 3);
    char *map = mmap(0, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (map == MAP_FAILED) return perror("mmap"), 1;
    fsync(file);
    memcpy(map, "new", 3);
    munmap(map, 3); /* Its bug: no flush. */
    system("setup");
    pause();
}
END
mkdir project; echo x > project/config
cat > c.yaml <<END
services:
  app: {image: box, volumes: ["./project:/p"], command: app}
  other: {image: box, $([ "$CONTROL" = 1 ] || echo 'volumes: ["./project/config:/config"],') command: sleep 1000}
END
printf '%s\n' 'compose = "c.yaml"' 'service.app.verdict = true' 'fault = [{at = "10s", restart = "app", lose_unsynced = true}]' > e.toml
run e.toml
[ $code = 0 ] && { echo "BUG: it passed, though the power loss spared the store"; exit 1; }
grep -q -e 'was lost' -e 'shared volume' log || cannot "another end"
echo "right: no pass"
