#!/bin/bash
# Known issue: A `wipe` makes the run `incomplete` if its service then ignores that a shared log folder exists, without asking for its status.
# CONTROL=1 asks for its status. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
command -v "$LOCKSTEP_BIN" > /dev/null || { echo "it needs LOCKSTEP_BIN"; exit 2; }
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; bad=0
trap 'cd /; chmod -R u+w "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cannot() { echo "it could not run: $*"; exit 2; }
run() { rm -rf out; timeout 120 "$LOCKSTEP_BIN" run "$@" > log 2>&1; code=$?; head -12 log; [ $code -le 1 ] || cannot "exit $code"; }
mkdir -p images/box/{bin,etc,tmp}; cp /bin/busybox images/box/bin || cannot "no busybox"
for name in $(/bin/busybox --list | grep -vx busybox); do ln -s busybox "images/box/bin/$name"; done
cat > c.yaml <<'END'
services:
  db: {image: box, volumes: ["v:/v"], command: [sh, -c, 'touch /own; exec db']}
  t: {image: box, volumes: ["v:/v:ro"], command: sleep 10}
volumes: {v: }
END
printf '%s\n' 'compose = "c.yaml"' 'fork_at = "0s"' 'service.t.verdict = true' 'fault = [{at = "5s", wipe = "db"}]' > e.toml
for then in 'chmod(d, 0755)' 'access(d, W_OK)' 'fsync(open(d, O_RDONLY))'; do [ "$CONTROL" = 1 ] && then='stat(d, &s)'
  printf '#include <%s.h>\n' sys/stat fcntl unistd > db.c; echo "int main() { struct stat s; char *d = \"/v/logs\"; mkdir(d, 0755); $then; pause(); }" >> db.c
  cc -w -static -o images/box/bin/db db.c || cannot "no cc"; run e.toml --images images; [ $code = 0 ] || bad=1
done; exit $bad
