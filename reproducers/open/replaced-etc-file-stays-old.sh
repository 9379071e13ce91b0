#!/bin/bash
# Known issue: A library or user that was installed since an agent started is missing in guests.
# Expects: guests see the host's system folders as they are, so that a verdict does not depend on when an agent was started (B8, B9;
# "It is never stale" in docs/fork.md). With a farm up, a package is installed: a library, a program that needs it, and a user. The
# program works on the host. In a new episode /usr is new, and /etc/ld.so.cache and /etc/passwd are old.
# CONTROL=1 installs it before the farm starts. It changes host files only in a mount namespace of its own.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
[ -n "$INSIDE" ] || { flags=-m; [ "$(id -u)" = 0 ] || flags=-rm; INSIDE=1 exec unshare $flags "$0"; }
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -m 755 etc; cp -a /etc/{passwd,group,ld.so.cache,ld.so.conf,ld.so.conf.d,alternatives} etc/ && mount --bind etc /etc && mount -t tmpfs -o mode=755 tmpfs /usr/src || exit 2
# Installs a library as a package does. ldconfig's own cache is kept out of the host's /var.
mount -t tmpfs tmpfs /var/cache || exit 2
install_library() { mkdir -p /usr/src/lib; echo 'int answer(void) { return 0; }' | gcc -shared -fPIC -xc - -Wl,-soname,libanswer.so.1 -o /usr/src/lib/libanswer.so.1 && echo /usr/src/lib > /etc/ld.so.conf.d/answer.conf && /sbin/ldconfig -X || exit 2; }

install_package() {
    install_library; echo 'int answer(void); int main(void) { return answer(); }' | gcc -xc - -xnone /usr/src/lib/libanswer.so.1 -o /usr/src/server || exit 2
    { cat /etc/passwd; echo 'newuser:x:4242:4242::/:/bin/sh'; } > /etc/passwd+ && mv /etc/passwd+ /etc/passwd
}
cat > e.toml <<'E'
[[member]]
name = "m"
command = ["sh", "-c", "/usr/src/server; a=$?; id newuser && exit $a"]
verdict = true
E
[ "$CONTROL" = 1 ] && install_package
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$work"' EXIT
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
[ "$CONTROL" = 1 ] || install_package
/usr/src/server && id newuser > /dev/null || { echo "harness: it does not work on the host"; exit 2; }
"$LOCKSTEP_BIN" run e.toml --fresh --out out > log 2>&1; status=$?
[ $status = 0 ] && { echo "the new library and user were found"; exit 0; }
[ $status = 1 ] || { cat log; echo "harness: run exited $status"; exit 2; }
echo "what works on the host failed in a new episode: $(tr '\n' ' ' < out/e/m.stderr)"; exit 1
