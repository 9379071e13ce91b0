#!/bin/bash
# Expects: a program starts from one shared volume with its linker on another, while a second service uses both.
# CONTROL=1 has the other service leave the volumes alone.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
mkdir -p images/box/bin app lib; cp /bin/busybox images/box/bin || exit 2
for name in sh ls usleep touch seq xargs; do ln -s busybox images/box/bin/$name; done
cp -L /lib64/ld-linux-x86-64.so.2 /lib/x86_64-linux-gnu/libc.so.6 lib || exit 2
echo 'int main(void) { return 0; }' | gcc -xc - -o app/tool -Wl,--dynamic-linker=/l/ld-linux-x86-64.so.2,-rpath=/l || exit 2
look=ls; [ "$CONTROL" = 1 ] && look=exit
cat > c.yaml <<END
services:
  a: {image: box, volumes: ["./app:/v", "./lib:/l"], command: "sh -ec 'seq 500 | xargs -P3 -n1 /v/tool; touch /v/done'"}
  b: {image: box, volumes: ["./app:/v", "./lib:/l"], command: "sh -c 'for d in v l; do while [ ! -e /v/done ]; do cd /\$\$d; $look > /dev/null; usleep 500; done & done; wait'"}
END
timeout 90 "$LOCKSTEP_BIN" run c.yaml --verdict a --verdict b --images images > log 2>&1; code=$?; cat log
[ $code = 0 ] && { echo right; exit 0; }
grep -q CLUSTER-FAILED log && { echo "BUG: the cluster failed"; exit 1; }
exit 2
