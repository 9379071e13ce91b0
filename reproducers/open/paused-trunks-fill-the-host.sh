#!/bin/bash
# Known issue: More trunks boot while branches wait, until the host has no memory.
# Expects: a host is given only what it has room for, so that a batch of episodes that each fit gets through (B8, F5; docs/farm.md:
# "A tenth of each machine's memory is never promised"). A machine of 1,200 MiB under QEMU runs eight files with --fresh. Each trunk
# holds 280 MiB, and has three short branches. When a branch does not fit, another trunk is booted instead.
# CONTROL=1 has --jobs 1. It needs qemu-system-x86_64, busybox, mkfs.ext4, and a Linux kernel with NVMe and ext4 in $LINUX_KERNEL.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
KERNEL=${LINUX_KERNEL:-/usr/local/share/lockstep-tests/linux/vmlinuz}
[ -r "$KERNEL" ] && command -v qemu-system-x86_64 busybox > /dev/null || { echo "harness: a tool is missing"; exit 2; }
R=$work/root; mkdir -p "$R"/{usr/{bin,lib,lib64},etc,proc,sys,dev,tmp,root}
for d in bin lib lib64; do ln -s usr/$d "$R/$d"; done; ln -s usr/bin "$R/sbin"
install "$LOCKSTEP_BIN" "$R/usr/bin/lockstep" || exit 2; strip "$R/usr/bin/lockstep" 2> /dev/null
ldd "$LOCKSTEP_BIN" | grep -o '/[^ ]*' | while read -r l; do install -D "$l" "$R$l"; done
install "$(command -v busybox)" "$R/usr/bin/busybox"; for a in $(busybox --list); do [ -e "$R/usr/bin/$a" ] || ln -s busybox "$R/usr/bin/$a"; done
gcc -static -O1 -w -fno-builtin -xc - -o "$R/usr/bin/server" <<'E' || exit 2
#include <stdlib.h>
int main(void) { volatile char *heap = malloc(280 << 20); for (int at = 0; at < 280 << 20; at += 4096) { heap[at] = 1; if (at % (1 << 20) == 0) usleep(1000); } pause(); }
E
gcc -static -O1 -w -xc - -o "$R/usr/bin/watch-memory" <<'E' || exit 2
#include <stdio.h>
#include <string.h>
/* It is locked in memory, so that it still speaks when the machine thrashes. After 10 s with under 40 MiB it powers off. */
int main(void) {
    int info = open("/proc/meminfo", 0), starved = 0; char text[400] = ""; mlockall(3); nice(-20);
    for (; starved < 20; usleep(500000)) {
        pread(info, text, 399, 0); int mib = atoi(strstr(text, "MemAvailable:") + 13) / 1024;
        starved = mib < 40 ? starved + 1 : 0; dprintf(1, "free %d\n", mib);
    }
    dprintf(1, "starved\n"); sleep(1); reboot(0x4321fedc);
}
E
for n in 1 2 3 4 5 6 7 8; do
    printf 'fork_at = "60s"\n[[member]]\nname = "server"\ncommand = ["server"]\n[[member]]\nname = "driver"\nstart = "60s"\ncommand = ["echo", "%s"]\nverdict = true\n' $n
    for b in a b c; do printf '[[branch]]\nname = "%s"\n' $b; done
done | split -l 15 -d -a 1 --additional-suffix .toml - "$R/root/e"
{ echo '#!/bin/sh'; [ "$CONTROL" = 1 ] && echo 'jobs="--jobs 1"'; cat <<'TEST'
mount -t devtmpfs none /dev 2> /dev/null; mount -t proc none /proc; mount -t sysfs none /sys; ip link set lo up; cd /root
export HOME=/root LOCKSTEP_SERVER=http://127.0.0.1:7480 LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef
lockstep controller --data c 2> c.log &
sleep 1; lockstep agent --name a --data a 2> a.log &
for _ in $(seq 20); do lockstep hosts --json | grep -q '"up"' && echo ready && break; sleep 1; done
watch-memory &
timeout 85 lockstep run e?.toml --fresh $jobs > log 2>&1; echo "run=$?"; tail -n 3 log
echo "kills=$(awk '/oom_kill/ { print $2 }' /proc/vmstat)"; echo "passed=$(grep -c ^pass log)"
poweroff -f
TEST
} > "$R/test"; chmod +x "$R/test"
/sbin/mkfs.ext4 -q -d "$R" image 512M > /dev/null || exit 2
timeout 115 qemu-system-x86_64 -nodefaults -display none -no-reboot -m 1200 -cpu max,smap=off -smp 2 -serial stdio -kernel "$KERNEL" \
    -drive file=image,if=none,id=d,format=raw,cache=unsafe -device nvme,drive=d,serial=d \
    -append "root=/dev/nvme0n1 rw rootwait init=/test console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests" < /dev/null | tr -d '\r' > console
grep -v '^free' console; echo "free MiB, twice a second:" $(sed -n 's/^free //p' console); least=$(sed -n 's/^free //p' console | sort -n | head -n 1)
grep -q '^starved' console && { echo "the host's free memory fell to $least MiB and stayed there for 10 s, with the batch unfinished"; exit 1; }
grep -q '^ready' console && grep -q '^passed=' console || { echo "harness: the scenario did not run"; exit 2; }
eval "$(grep -E '^(run|kills|passed)=[0-9]+$' console)"
echo "$passed of 24 branches passed, run exited $run, the host's free memory fell to $least MiB, and it killed $kills process(es) for memory"
[ "$run $kills" = "0 0" ]
