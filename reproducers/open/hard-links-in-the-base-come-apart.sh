#!/bin/bash
# Known issue: Hard links in images and `files` come apart.
# Expects: links act as on Linux (D8, B9). An image, which is a root folder here, has one file under two names. The program checks
# that they are one file, takes a lock under each, appends through one and reads through the other. It is right on Linux in the same
# folder.
# CONTROL=1 has the program make the link itself.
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
#include <sys/file.h>
#include <sys/stat.h>
int main(void) {
    struct stat a, b; char text[9] = "";
    if (atoi(getenv("CONTROL"))) unlink("second"), link("first", "second");
    int first = open("first", O_WRONLY | O_APPEND), second = open("second", O_RDONLY);
    fstat(first, &a); fstat(second, &b); write(first, "+new", 4); read(second, text, 8);
    int locks = !flock(first, LOCK_EX | LOCK_NB) + !flock(second, LOCK_EX | LOCK_NB), same = a.st_ino == b.st_ino;
    printf("%s: one inode: %s; links: %d; exclusive locks held: %d; the other name reads \"%s\"\n",
        same && locks == 1 && !strcmp(text, "old+new") ? "RIGHT" : "WRONG", same ? "yes" : "no", (int)a.st_nlink, locks, text);
}
END
gcc -O1 -w -D_GNU_SOURCE -pthread -static a.c -o app/a || { echo 'harness: cannot compile'; exit 2; }
printf old > app/first; ln app/first app/second; cp -a app copy
linux=$(cd copy && ./a); echo "Linux: $linux"; [[ $linux == RIGHT* ]] || exit 2
cat > e.toml <<END
[[member]]
name = "m"
image = "app"
command = ["/a"]
env = { CONTROL = "$CONTROL" }
verdict = true
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1; status=$?
head -n -1 out/e/m.stdout; said=$(grep -h '^RIGHT\|^WRONG' out/e/m.stdout | tail -n 1)
case "$status $said" in "0 RIGHT"*) echo "$said"; exit 0;; *" WRONG"*) echo "$said"; exit 1;; esac
cat log
grep -q '^CLUSTER-FAILED' log && { echo "WRONG: the cluster failed:$(sed -n 2p log | tr -s ' ')"; exit 1; }
echo "harness: the guest gave no answer"; exit 2
