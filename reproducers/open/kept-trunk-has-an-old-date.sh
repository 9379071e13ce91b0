#!/bin/bash
# Known issue: A kept trunk's old date makes a valid certificate "not yet valid".
# Expects: an episode gets the same verdict from a kept trunk as from a fresh boot (F7, B9). Its late driver is given a certificate
# that was issued just before the run, and checks it. From the kept trunk the date is that of the earlier boot, so the certificate
# "is not yet valid".
# CONTROL=1: the second run has --fresh.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir app
issue() { openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -subj /CN=driver -days 30 -out app/cert.pem 2> /dev/null || exit 2; }
cat > e.toml <<'E'
fork_at = "2s"
[[member]]
name = "server"
command = ["sleep", "999"]
[[member]]
name = "driver"
start = "2s"
command = ["openssl", "verify", "-CAfile", "/app/cert.pem", "/app/cert.pem"]
files = { "/app" = "app" }
verdict = true
[[branch]]
name = "calm"
E
trap 'exec 2> /dev/null; kill $UP; wait; cd /; rm -rf "$work"' EXIT
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
issue; "$LOCKSTEP_BIN" run e.toml --out first > log || { cat log; echo "harness: the first run failed"; exit 2; }
sleep 8; issue; openssl verify -CAfile app/cert.pem app/cert.pem > /dev/null || exit 2
fresh=; [ "$CONTROL" = 1 ] && fresh=--fresh
"$LOCKSTEP_BIN" run e.toml --out second $fresh > log && { echo "the new certificate was valid"; exit 0; }
grep -q 'not yet valid' second/e.calm/driver.std* || { cat log; echo "harness: it failed in another way"; exit 2; }
echo "a certificate that is valid on the host was 'not yet valid' in an episode from a kept trunk"; exit 1
