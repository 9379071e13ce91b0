#!/bin/bash
# Known issue: An agent does not see its own control group's limit, so a fork gets its source killed.
# Expects: an agent under a memory limit, as docs/sandbox.md advises, keeps to it: "a fork that would not fit in memory is refused"
# (promise F5), and a refused fork leaves its source going (F4). The limit is systemd's `MemoryMax=400M` on the shipped unit, in a
# machine of 2 GiB under QEMU. A paused cluster that holds 200 MiB is forked, and both then write to all of their memory.
# CONTROL=1 has the same limit, but shows the agent its own control group at /sys/fs/cgroup, as a container does.
# It needs qemu-system-x86_64, busybox, systemd, mkfs.ext4, and a Linux kernel with NVMe and ext4 in $LINUX_KERNEL.
KERNEL=${LINUX_KERNEL:-/usr/local/share/lockstep-tests/linux/vmlinuz}
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
[ -r "$KERNEL" ] && [ -x /lib/systemd/systemd ] && command -v qemu-system-x86_64 busybox > /dev/null || { echo "harness: a tool is missing"; exit 2; }
R=$T/root
mkdir -p "$R"/{usr/{bin,lib,lib64},etc/{lockstep,systemd/system},proc,sys,dev,run,tmp,home,root,var/{tmp,lib,cache,log}}
chmod 1777 "$R"/tmp "$R"/var/tmp
for d in bin lib lib64; do ln -s usr/$d "$R/$d"; done; ln -s usr/bin "$R/sbin"
libraries() { ldd "$1" 2> /dev/null | grep -o '/[^ ]*' | while read -r l; do install -D "$l" "$R$l"; done; }
for p in /lib/systemd/systemd /lib/systemd/systemd-executor "$(command -v systemctl)"; do [ -x "$p" ] && install -D "$p" "$R$p" && libraries "$p"; done
install "$LOCKSTEP_BIN" "$R/usr/bin/lockstep" && libraries "$LOCKSTEP_BIN" || exit 2
strip "$R/usr/bin/lockstep" 2> /dev/null
install "$(command -v busybox)" "$R/usr/bin/busybox"
for a in $(busybox --list); do [ -e "$R/usr/bin/$a" ] || ln -s busybox "$R/usr/bin/$a"; done
U=$R/etc/systemd/system
cp "$LOCKSTEP_TREE"/packaging/systemd/*.service "$U" || exit 2
mkdir "$U/lockstep-agent.service.d"; printf '[Service]\nMemoryMax=400M\n' > "$U/lockstep-agent.service.d/override.conf"
[ -z "$CONTROL" ] || echo BindReadOnlyPaths=/sys/fs/cgroup/system.slice/lockstep-agent.service:/sys/fs/cgroup >> "$U/lockstep-agent.service.d/override.conf"
for t in sysinit basic network-online shutdown; do echo '[Unit]' > "$U/$t.target"; done
printf 'root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n' > "$R/etc/passwd"; printf 'root:x:0:\nnogroup:x:65534:\n' > "$R/etc/group"
echo 'ID=test' > "$R/etc/os-release"; echo 0123456789abcdef0123456789abcdef > "$R/etc/machine-id"; echo host > "$R/etc/hostname"
printf 'LOCKSTEP_SERVER=http://127.0.0.1:7480\nLOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef\n' | tee "$R/etc/lockstep/agent.env" > "$R/etc/lockstep/controller.env"
printf '[Unit]\nDefaultDependencies=no\n[Service]\nEnvironmentFile=/etc/lockstep/agent.env\nExecStart=/bin/sh /root/test\nWorkingDirectory=/root\nStandardOutput=file:/dev/ttyS0\n' > "$U/test.service"
cat > "$R/root/e.toml" <<'EPISODE'
[[member]]
name = "m"
command = ["sh", "-c", "(dd if=/dev/zero bs=1M count=200; sleep 100; dd if=/dev/zero bs=1M count=200; sleep 1000) | dd of=/dev/null bs=200M iflag=fullblock"]
verdict = true
EPISODE
cat > "$R/root/test" <<'TEST'
export HOME=/root
systemctl start lockstep-controller lockstep-agent
for _ in $(seq 20); do lockstep hosts --json 2> /dev/null | grep -q '"up"' && break; sleep 1; done
lockstep hosts
source=$(lockstep start e.toml --until 90s) && echo started || poweroff -f
copy=$(lockstep fork $source --paused); echo "fork=$?"
[ -z "$copy" ] || lockstep resume $copy --until 500s
lockstep resume $source --until 500s
lockstep status; echo done
poweroff -f
TEST
printf '#!/bin/sh\nmount -t devtmpfs none /dev 2> /dev/null\nexec /lib/systemd/systemd --unit=test.service\n' > "$R/setup"; chmod +x "$R/setup"
/sbin/mkfs.ext4 -q -d "$R" image 512M > /dev/null || exit 2
timeout 100 qemu-system-x86_64 -nodefaults -display none -no-reboot -m 2048 -cpu max,smap=off -smp 2 -serial stdio -kernel "$KERNEL" \
    -drive file=image,if=none,id=d,format=raw,cache=unsafe -device nvme,drive=d,serial=d \
    -append "root=/dev/nvme0n1 rw rootwait init=/setup console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests" < /dev/null | stdbuf -oL tr -d '\r' | tee console
grep -q '^started' console && grep -q '^done' console || { echo "harness: the scenario did not run"; exit 2; }
grep -q cluster-failed console || { echo "no cluster was lost: the fork exited with $(sed -n 's/^fork=//p' console)"; exit 0; }
echo "the agent did not see its MemoryMax=400M: it offered the machine's memory and made a fork that did not fit, and the host then killed a cluster"; exit 1
