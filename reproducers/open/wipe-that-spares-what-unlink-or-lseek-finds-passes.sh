#!/bin/bash
# Known issue: A `wipe` counts as having acted though its service then finds what it had left on a shared volume by `unlink`, `rename`, `rmdir` or `lseek`.
# CONTROL=1 shares no volume. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
v='"d:/data:ro"'; [ "$CONTROL" = 1 ] && v=
cat > c.yaml <<END
services:
  db: {image: box, volumes: ["d:/data"], command: [sh, -ec, 'echo 2 > /tmp/pid; db && echo bootstrap | nc v 99; sleep 1d']}
  backup: {image: box, volumes: [$v], command: sleep 1d}
  v: {image: box, command: [sh, -c, 'nc -ll -p 99 -e sh -c "head -1 >> /seen" & sleep 30; cat /seen; wc -l < /seen | grep -qx 1']}
volumes: {d: }
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.v.verdict = true' 'fault = [{ at = "10s", wipe = "db" }]' > e.toml
for was in '!unlink(f); creat(f, 0600)' '!rename(f, "/data/old"); creat(f, 0600)' '!rmdir(f); mkdir(f, 0700)' 'lseek(d = open(f, O_WRONLY | O_CREAT | O_APPEND, 0600), 0, SEEK_END); write(d, "x", 1)'; do
  printf '#include <%s.h>\n' sys/stat fcntl unistd stdio > db.c; echo "int main() { char *f = \"/data/f\"; int d, was = $was; sleep(1); return was; }" >> db.c
  cc -w -static -o images/box/bin/db db.c || cannot "no cc"; run e.toml --images images; [ $code = 0 ] && { echo "BUG: $was"; bad=1; }
done; exit $bad
