#!/bin/bash
# Known issue: An episode fails on small hosts while a large one is idle.
# Expects: on a farm of unequal hosts, a cluster is admitted where there is room for it, and gets its true verdict (promises B8, Q6
# and Q17; "until an episode has been measured, it is taken to need every `memory` cap that it sets").
# Four hosts have 150 MiB each, and one has 1,200 MiB. All are idle. The episode sets a cap of 400 MiB, and uses 300.
# The hosts are control groups, as containers have, in a machine under QEMU. CONTROL=1 starts only the large host.
# It needs qemu-system-x86_64, busybox, mkfs.ext4, and a Linux kernel with NVMe and ext4 in $LINUX_KERNEL.
KERNEL=${LINUX_KERNEL:-/usr/local/share/lockstep-tests/linux/vmlinuz}
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
[ -r "$KERNEL" ] && command -v qemu-system-x86_64 busybox > /dev/null || { echo "harness: a tool is missing"; exit 2; }
R=$T/root; mkdir -p "$R"/{usr/{bin,lib,lib64},etc,proc,sys,dev,tmp,root}
for d in bin lib lib64; do ln -s usr/$d "$R/$d"; done; ln -s usr/bin "$R/sbin"
install "$LOCKSTEP_BIN" "$R/usr/bin/lockstep" || exit 2; strip "$R/usr/bin/lockstep" 2> /dev/null
ldd "$LOCKSTEP_BIN" | grep -o '/[^ ]*' | while read -r l; do install -D "$l" "$R$l"; done
install "$(command -v busybox)" "$R/usr/bin/busybox"; for a in $(busybox --list); do [ -e "$R/usr/bin/$a" ] || ln -s busybox "$R/usr/bin/$a"; done
printf '[[member]]\nname = "m"\nmemory = "400MiB"\ncommand = ["dd", "if=/dev/zero", "of=/dev/null", "bs=300M", "count=1"]\nverdict = true\n' > "$R/root/e.toml"
{ echo '#!/bin/sh'; echo "CONTROL=$CONTROL"; cat <<'TEST'
mount -t devtmpfs none /dev 2> /dev/null; mount -t proc none /proc; mount -t sysfs none /sys; mount -t cgroup2 none /sys/fs/cgroup
ip link set lo up; cd /root; echo +memory > /sys/fs/cgroup/cgroup.subtree_control
export HOME=/root LOCKSTEP_SERVER=http://127.0.0.1:7480 LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
lockstep controller --data c 2> c.log &
sleep 1; hosts=0
host() {
    hosts=$((hosts + 1)); group=/sys/fs/cgroup/$1; mkdir $group; echo $2 > $group/memory.max
    unshare -m sh -c "echo 0 > $group/cgroup.procs; mount --bind $group /sys/fs/cgroup; exec lockstep agent --name $1 --data $1 --listen 127.0.0.$hosts:0" 2> $1.log &
}
[ -n "$CONTROL" ] || { host a 150M; host b 150M; host c 150M; host d 150M; }
host large 1200M
for _ in $(seq 20); do [ "$(lockstep hosts --json | grep -c '"up"')" = $hosts ] && echo ready && break; sleep 1; done
lockstep hosts
lockstep run e.toml > log 2>&1; echo "run=$?"; cat log; grep -A 2 '"hosts"' out/e/report.json
sleep 2; lockstep wait "$(lockstep start e.toml)"; echo "start=$?"
poweroff -f
TEST
} > "$R/test"; chmod +x "$R/test"
/sbin/mkfs.ext4 -q -d "$R" image 512M > /dev/null || exit 2
timeout 100 qemu-system-x86_64 -nodefaults -display none -no-reboot -m 2048 -cpu max,smap=off -smp 2 -serial stdio -kernel "$KERNEL" \
    -drive file=image,if=none,id=d,format=raw,cache=unsafe -device nvme,drive=d,serial=d \
    -append "root=/dev/nvme0n1 rw rootwait init=/test console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests" < /dev/null | stdbuf -oL tr -d '\r' | tee console
grep -q '^ready' console && grep -q '^start=' console || { echo "harness: the scenario did not run"; exit 2; }
grep -q '^run=0' console && grep -q '^start=0' console && { echo "the episode passed, from the queue and from start"; exit 0; }
echo "with a large host idle, the episode was put on hosts that cannot hold it: run exited $(sed -n 's/^run=//p' console), and the started cluster $(sed -n 's/^start=//p' console)"; exit 1
