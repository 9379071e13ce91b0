#!/bin/bash
# Known issue: A `wipe` counts as having acted though its service then finds, by `mkdir` alone, a folder that it had made on a shared volume.
# CONTROL=1 leaves the trigger out. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
cat > db.c <<'END'
#include <sys/stat.h>
#include <arpa/inet.h>
#include <unistd.h>
int main(int argc, char **argv) {
  struct sockaddr_in v = {AF_INET, htons(99), {inet_addr("172.30.0.9")}};
  if (!mkdir("/data/member", 0700)) { sleep(1); int s = socket(AF_INET, SOCK_STREAM, 0); connect(s, (void *)&v, sizeof v); write(s, "bootstrap\n", 10); close(s); }
  if (argc > 1) chdir("/data/member");
  pause();
}
END
cc -w -static -o images/box/bin/db db.c || cannot "no cc"
v='"d:/data:ro"'; [ "$CONTROL" = 1 ] && v=
for arg in '' cd; do
cat > c.yaml <<END
services:
  db: {image: box, volumes: ["d:/data"], command: [sh, -ec, 'echo 2 > /tmp/pid; exec db $arg']}
  backup: {image: box, volumes: [$v], command: sleep 1d}
  v: {image: box, networks: {default: {ipv4_address: 172.30.0.9}}, command: [sh, -c, 'nc -ll -p 99 -e sh -c "head -1 >> /seen" & sleep 30; cat /seen; wc -l < /seen | grep -qx 1']}
volumes: {d: }
networks: {default: {ipam: {config: [{subnet: 172.30.0.0/24}]}}}
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.v.verdict = true' 'fault = [{ at = "10s", wipe = "db" }]' > e.toml
run e.toml --images images
[ $code = 0 ] && { echo "BUG ($arg): passed though the wipe spared what db went by"; bad=1; }
done; exit $bad
