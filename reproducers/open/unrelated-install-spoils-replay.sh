#!/bin/bash
# Known issue: Installing an unused library, user or module loses a replay.
# Expects: a run that is reported as replayable replays exactly with the same programs (B10, R1; docs/replay.md: "So that installing
# something else does not spoil recordings"). After each of three runs, something that the run never used is added to the host: a
# library (ld.so.cache), a user (passwd), and a Python module (a folder's list).
# CONTROL=1: nothing is added. It changes host files only in a mount namespace of its own.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -m 755 etc; cp -a /etc/{passwd,group,ld.so.cache,ld.so.conf,ld.so.conf.d,alternatives} etc/ && mount --bind etc /etc && mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
# Installs a library as a package does. ldconfig's own cache is kept out of the host's /var.
mount -t tmpfs tmpfs /var/cache || exit 2
install_library() { mkdir -p /usr/src/lib; echo 'int answer(void) { return 0; }' | gcc -shared -fPIC -xc - -Wl,-soname,libanswer.so.1 -o /usr/src/lib/libanswer.so.1 && echo /usr/src/lib > /etc/ld.so.conf.d/answer.conf && /sbin/ldconfig -X || exit 2; }

mkdir /usr/src/site; echo 'x = 1' > /usr/src/site/used.py; sleep .1
cat > a.py <<'E'
import pwd, sys, threading, time
sys.dont_write_bytecode = True
if sys.argv[1] == "user":
    try: pwd.getpwuid(54321)
    except KeyError: pass
if sys.argv[1] == "module":
    sys.path.insert(0, "/usr/src/site"); import used
threading.Thread(target=lambda: [time.sleep(.01) for _ in range(30)]).start()
print(sum(len(str(i)) for i in range(2000000)))
E
cat > e.toml <<'E'
[vars]
case = ""
[[member]]
name = "m"
command = ["/usr/bin/python3", "/a.py", "{case}"]
files = { "/a.py" = "a.py" }
verdict = true
E
library() { install_library; }
user() { echo 'newuser:x:4242:4242::/:/bin/sh' >> /etc/passwd; }
module() { echo 'y = 2' > /usr/src/site/unused.py; }
spoilt=
for change in library user module; do
    "$LOCKSTEP_BIN" run e.toml --set case=$change --out $change > log 2>&1 || { cat log; echo "harness: a run failed"; exit 2; }
    grep -q '"not_replayable": *"' $change/e/report.json && { echo "harness: the run is not replayable"; exit 2; }
    [ "$CONTROL" = 1 ] || $change
    timeout 30 "$LOCKSTEP_BIN" replay $change/e > log 2>&1 || { spoilt="$spoilt $change"; head -n 3 log; }
done
[ -z "$spoilt" ] && { echo "all three replayed"; exit 0; }
echo "a replay was lost by adding to the host an unused:$spoilt"; exit 1
