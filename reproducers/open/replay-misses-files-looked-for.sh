#!/bin/sh
# Known issue: Files that were only looked for are not recorded, so a replay differs with no cause.
# Expects: a replay on a host whose programs or data files are not those of the run is refused with exit code 2, and names
# the file (R2), or at least names it when it differs (R8). Two changes are tried after the run: a program is installed
# earlier in PATH, and a file whose size was asked for is removed.
# CONTROL=1: nothing changes.
# It changes host files only in a mount namespace of its own.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > e.toml <<'E'
[vars]
script = ""
[[member]]
name = "m"
env = { PATH = "/usr/src/bin:/usr/bin:/bin" }
command = ["sh", "-c", "{script}"]
verdict = true
E
mkdir /usr/src/bin; echo data > /usr/src/plugin; sleep .1
installed() { printf '#!/bin/sh\necho another\n' > /usr/src/bin/uname; chmod 755 /usr/src/bin/uname; }
removed() { rm /usr/src/plugin; }
"$LOCKSTEP_BIN" run e.toml --set script=uname --out installed > run.log 2>&1 || exit 2
"$LOCKSTEP_BIN" run e.toml --set 'script=test -s /usr/src/plugin && echo found' --out removed > run.log 2>&1 || exit 2
silent=
for change in installed removed; do
    [ "$CONTROL" = 1 ] || $change
    "$LOCKSTEP_BIN" replay $change/e > replay.log 2>&1; code=$?
    head -2 replay.log
    [ $code = 3 ] && ! grep -q /usr/src replay.log && silent="$silent $change"
done
[ -z "$silent" ] && { echo "each replay was exact, or named the file"; exit 0; }
echo "the replay was not refused, and differed with no cause named, after a host file was:$silent"; exit 1
