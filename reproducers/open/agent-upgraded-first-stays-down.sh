#!/bin/bash
# Known issue: An agent that is upgraded before its controller stays down.
# Expects: "upgrading the package restarts the nodes that are running" (promise O9), and a farm whose "controllers and agents" are upgraded
# "together" (CHANGELOG.md) works again. The agent's machine is upgraded three seconds before the controller's. Both run from the shipped
# units, under this machine's systemd in QEMU, and are restarted as the package's postinst does. CONTROL=1 upgrades the controller first.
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
mv "$R/usr/bin/lockstep" "$R/root/new"; install -s "$LOCKSTEP_596EA74" "$R/usr/bin/lockstep" || exit 2
for t in sysinit basic network-online shutdown; do echo '[Unit]' > "$U/$t.target"; done
printf 'root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n' > "$R/etc/passwd"; printf 'root:x:0:\nnogroup:x:65534:\n' > "$R/etc/group"
echo 'ID=test' > "$R/etc/os-release"; echo 0123456789abcdef0123456789abcdef > "$R/etc/machine-id"; echo host > "$R/etc/hostname"
printf 'LOCKSTEP_SERVER=http://127.0.0.1:7480\nLOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef\n' | tee "$R/etc/lockstep/agent.env" > "$R/etc/lockstep/controller.env"
printf '[Unit]\nDefaultDependencies=no\n[Service]\nEnvironmentFile=/etc/lockstep/agent.env\nExecStart=/bin/sh /root/test\nWorkingDirectory=/root\nStandardOutput=file:/dev/ttyS0\n' > "$U/test.service"
{ echo "order='$([ -n "$CONTROL" ] && echo controller agent || echo agent controller)'"; cat <<'TEST'
export HOME=/root
is_up() { for _ in $(seq 20); do lockstep hosts --json 2> /dev/null | grep -q '"up"' && return; sleep 1; done; false; }
systemctl start lockstep-controller lockstep-agent
is_up && echo ready; mv new /usr/bin/lockstep
for node in $order; do systemctl try-restart lockstep-$node.service; sleep 3; done
is_up; echo "up=$?"; lockstep hosts; systemctl show -p ActiveState -p ExecMainStatus lockstep-agent
poweroff -f
TEST
} > "$R/root/test"
printf '#!/bin/sh\nmount -t devtmpfs none /dev 2> /dev/null\nexec /lib/systemd/systemd --unit=test.service\n' > "$R/setup"; chmod +x "$R/setup"
/sbin/mkfs.ext4 -q -d "$R" image 512M > /dev/null || exit 2
timeout 100 qemu-system-x86_64 -nodefaults -display none -no-reboot -m 2048 -cpu max,smap=off -smp 2 -serial stdio -kernel "$KERNEL" \
    -drive file=image,if=none,id=d,format=raw,cache=unsafe -device nvme,drive=d,serial=d \
    -append "root=/dev/nvme0n1 rw rootwait init=/setup console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests" < /dev/null | stdbuf -oL tr -d '\r' | tee console
grep -q '^ready' console && grep -q '^up=' console || { echo "harness: the scenario did not run"; exit 2; }
grep -q '^up=0' console && { echo "the upgraded agent joined the upgraded controller"; exit 0; }
echo "the agent that was upgraded first met the old controller, exited with 2, and systemd never started it again"; exit 1
