#!/bin/bash
# Known issue: A read-only disk on an agent fails the queue in seconds.
# Expects: "a fault in the farm may cost time, but never changes a verdict or loses an accepted episode" (promise B8).
# The disk of a farm's only agent goes read-only after an error, as ext4 does with `errors=remount-ro`. Ten seconds later the
# agent is started on a good disk. The queued episodes must all pass. It runs in a machine under QEMU. CONTROL=1 leaves out the error.
# It needs qemu-system-x86_64, busybox, mkfs.ext4, and a Linux kernel with NVMe and ext4 in $LINUX_KERNEL.
KERNEL=${LINUX_KERNEL:-/usr/local/share/lockstep-tests/linux/vmlinuz}
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
[ -r "$KERNEL" ] && command -v qemu-system-x86_64 busybox > /dev/null || { echo "harness: a tool is missing"; exit 2; }
R=$T/root; mkdir -p "$R"/{usr/{bin,lib,lib64},etc,proc,sys,dev,tmp,root}
for d in bin lib lib64; do ln -s usr/$d "$R/$d"; done; ln -s usr/bin "$R/sbin"
install "$LOCKSTEP_BIN" "$R/usr/bin/lockstep" || exit 2; strip "$R/usr/bin/lockstep" 2> /dev/null
ldd "$LOCKSTEP_BIN" | grep -o '/[^ ]*' | while read -r l; do install -D "$l" "$R$l"; done
install "$(command -v busybox)" "$R/usr/bin/busybox"; for a in $(busybox --list); do [ -e "$R/usr/bin/$a" ] || ln -s busybox "$R/usr/bin/$a"; done
printf '[[member]]\nname = "m"\ncommand = ["true"]\nverdict = true\n' > "$R/root/e.toml"
{ echo '#!/bin/sh'; echo "CONTROL=$CONTROL"; cat <<'TEST'
mount -t devtmpfs none /dev 2> /dev/null; mount -t proc none /proc; mount -t sysfs none /sys
ip link set lo up; cd /root; mkdir disk; sleep 1; mount -t ext4 -o errors=remount-ro /dev/nvme0n2 disk || poweroff -f
export HOME=/root LOCKSTEP_SERVER=http://127.0.0.1:7480 LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
lockstep controller --data c 2> c.log &
sleep 1; lockstep agent --name a --data disk/a 2> a.log & agent=$!
for _ in $(seq 20); do lockstep hosts --json | grep -q '"up"' && echo ready && break; sleep 1; done
[ -n "$CONTROL" ] || echo error > /sys/fs/ext4/nvme0n2/trigger_fs_error
lockstep run e.toml --repeat 30 --batch b --detach
sleep 10; kill $agent; wait $agent; lockstep agent --name a --data new 2> a.log &
lockstep collect b > log 2>&1; echo "run=$?"; head -n 2 log; tail -n 1 log | sed 's/^/totals: /'
poweroff -f
TEST
} > "$R/test"; chmod +x "$R/test"
/sbin/mkfs.ext4 -q -d "$R" image 512M > /dev/null && /sbin/mkfs.ext4 -q second 256M > /dev/null || exit 2
timeout 100 qemu-system-x86_64 -nodefaults -display none -no-reboot -m 2048 -cpu max,smap=off -smp 2 -serial stdio -kernel "$KERNEL" \
    -drive file=image,if=none,id=d,format=raw,cache=unsafe -drive file=second,if=none,id=e,format=raw,cache=unsafe \
    -device nvme,serial=d -device nvme-ns,drive=d -device nvme-ns,drive=e \
    -append "root=/dev/nvme0n1 rw rootwait init=/test console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests" < /dev/null | stdbuf -oL tr -d '\r' | tee console
grep -q '^ready' console && grep -q '^run=' console || { echo "harness: the scenario did not run"; exit 2; }
grep -q '^run=0' console && { echo "all 30 episodes passed"; exit 0; }
echo "10 s of a read-only disk on the agent used up the attempts of its queue: $(sed -n 's/^totals: \([^:]*\).*/\1/p' console)"; exit 1
