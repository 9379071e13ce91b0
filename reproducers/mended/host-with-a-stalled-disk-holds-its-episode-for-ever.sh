#!/bin/bash
# Expects: when a host's disk stalls, its episodes run elsewhere, `cancel` and a drain's deadline hold, and the host adds nothing as it wakes.
# It needs root, a loop device, mkfs.ext4 and fsfreeze. CONTROL=1 leaves the stall out.
set -u
[ -x "${LOCKSTEP_BIN:-}" ] && [ "$(id -u)" = 0 ] || exit 2
export PATH=$PATH:/usr/sbin:/sbin
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount --net bash "$0"
ip link set lo up || exit 2
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
pids=()
finish() {
    fsfreeze -u sick 2> /dev/null
    [ ${#pids[@]} = 0 ] || { kill -INT "${pids[@]}" 2> /dev/null; sleep 1; kill -KILL "${pids[@]}" 2> /dev/null; wait; }
    umount -l sick 2> /dev/null
    cd / && rm -rf "$work"
}
trap finish EXIT
trap 'exit 2' INT TERM HUP
mkdir sick && truncate -s 512m disk && mkfs.ext4 -q disk && mount -o loop disk sick || exit 2
export HOME=$work XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
export LOCKSTEP_SERVER=http://127.0.0.1:7480
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
"$LOCKSTEP_BIN" controller --listen 127.0.0.1:7480 --data farm --new-farm "$(date -I)" 2> controller.log & pids+=($!)
for name in sick sound; do "$LOCKSTEP_BIN" agent --name $name --data $name/agent --cores 2 2> $name.log & pids+=($!); done
for _ in $(seq 60); do [ "$("$LOCKSTEP_BIN" hosts 2> /dev/null | grep -c ' up ')" = 2 ] && break; sleep 0.5; done
printf 'real_limit = "10s"\nwarp = "off"\n[[member]]\nname = "m"\ncommand = ["sleep", "1"]\nverdict = true\n' > e.toml
timeout 30 "$LOCKSTEP_BIN" run e.toml --repeat 4 --out first > /dev/null || exit 2

printf 'warp = "off"\n[[member]]\nname = "m"\ncommand = ["sh", "-c", "while echo; do sleep 0.1; done"]\nverdict = true\n' > endless.toml
"$LOCKSTEP_BIN" drain sound > /dev/null && own=$("$LOCKSTEP_BIN" start endless.toml) || exit 2
"$LOCKSTEP_BIN" run endless.toml --batch endless --detach > /dev/null || exit 2
for _ in $(seq 600); do [ "$("$LOCKSTEP_BIN" status | grep -c running)" = 2 ] && break; sleep 0.1; done
"$LOCKSTEP_BIN" drain sound --undo > /dev/null || exit 2

[ -n "${CONTROL:-}" ] || fsfreeze -f sick || exit 2
"$LOCKSTEP_BIN" run e.toml --repeat 8 --batch second --detach && "$LOCKSTEP_BIN" cancel endless || exit 2
timeout 100 "$LOCKSTEP_BIN" collect second --out second || exit 1
timeout 100 "$LOCKSTEP_BIN" collect endless --out endless
[ $? != 124 ] || exit 1
[ -n "${CONTROL:-}" ] || "$LOCKSTEP_BIN" hosts | grep 'sick .* closed .*stalled' || exit 1
timeout 100 "$LOCKSTEP_BIN" drain sick --wait --deadline 1s
[ $? != 124 ] || exit 1
[ -z "${CONTROL:-}" ] || exit 0

account() { "$LOCKSTEP_BIN" batches --json && "$LOCKSTEP_BIN" status "$own" --json | grep '"state":"failed"'; }
before=$(account) || exit 1
fsfreeze -u sick && "$LOCKSTEP_BIN" drain sick --undo > /dev/null || exit 2
has_recovered() { "$LOCKSTEP_BIN" hosts | grep -q 'sick .* up ' && [ -z "$(ls sick/agent/work/clusters)" ]; }
for _ in $(seq 600); do has_recovered && break; sleep 0.1; done
has_recovered && [ "$(account)" = "$before" ]
