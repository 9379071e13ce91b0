#!/bin/sh
# Known issue: An overlay grants one exclusive lock twice.
# Expects: an exclusive lock on a file shuts out every other, by whichever of its names the file is opened (promises D8 and K2). Here two hard
# links are made in an overlay, which is then mounted again, as when a container restarts.
# CONTROL=1 does not mount it again.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > m.c <<'C'
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
static int attach(void) { return mount("overlay", "root", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work"); }
int main(int argc, char **argv) {
    int trigger = atoi(argv[1]);
    if (mkdir("lower", 0700) || mkdir("upper", 0700) || mkdir("work", 0700) || mkdir("root", 0700) || attach()) return 2;
    if (close(creat("root/one", 0600)) || link("root/one", "root/two")) return 2;
    if (trigger && (umount("root") || attach())) return 2;
    int one = open("root/one", O_RDWR), two = open("root/two", O_RDWR);
    if (two < 0 || flock(one, LOCK_EX)) return 2;
    puts(flock(two, LOCK_EX | LOCK_NB) ? "right: the second lock was refused" : "WRONG: two exclusive locks on one file were both granted");
}
C
gcc -O1 -w -pthread m.c -o m || { echo "harness: cannot compile"; exit 2; }
trigger=1; [ "$CONTROL" = 1 ] && trigger=0
cat > e.toml <<TOML
[[member]]
name = "m"
command = ["/m", "$trigger"]
working_dir = "/root"
files = { "/m" = "m" }
verdict = true
TOML
XDG_CACHE_HOME=$T/cache "$LOCKSTEP_BIN" run e.toml --real-limit 60s --out out || { echo "harness: the episode itself did not pass"; exit 2; }
wrong=$(cat out/*/m.stdout | grep '^WRONG' | head -n 1)
[ -n "$wrong" ] && { echo "$wrong"; exit 1; }
cat out/*/m.stdout | grep '^right' | head -n 1 | grep . || { echo "harness: the program gave no answer"; exit 2; }
