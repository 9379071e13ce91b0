#!/bin/bash
# Known issue: Under the shipped systemd unit no host file is ever seen to change, so stale trunks pass.
# Expects: an agent that runs from the shipped lockstep-agent.service keeps the promises of any other agent:
#   F7  a kept trunk is never stale: it is dropped when a host file that it read has changed;
#   R2  `replay` refuses, with exit code 2, a run whose host file has changed.
# It boots this machine's own systemd under QEMU, with the two units of packaging/systemd as they are, and runs a scenario whose
# server reads /usr/share/app/version at boot. Then it replaces that file, as an upgrade would, and runs the scenario again.
# CONTROL=1 has the agent's unit say `User=nobody` in place of `DynamicUser=yes`.
# It needs qemu-system-x86_64, busybox, systemd, mkfs.ext4, and a Linux kernel with NVMe and ext4 in $LINUX_KERNEL.
KERNEL=${LINUX_KERNEL:-/usr/local/share/lockstep-tests/linux/vmlinuz}
T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
[ -r "$KERNEL" ] && [ -x /lib/systemd/systemd ] && command -v qemu-system-x86_64 busybox > /dev/null || { echo "harness: a tool is missing"; exit 2; }
R=$T/root
mkdir -p "$R"/{usr/{bin,lib,lib64,share/app},etc/{lockstep,systemd/system},proc,sys,dev,run,tmp,home,root,var/{tmp,lib,cache,log}}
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
[ -z "$CONTROL" ] || sed -i 's/^DynamicUser=yes/User=nobody/' "$U/lockstep-agent.service"
for t in sysinit basic network-online shutdown; do echo '[Unit]' > "$U/$t.target"; done
printf 'root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n' > "$R/etc/passwd"; printf 'root:x:0:\nnogroup:x:65534:\n' > "$R/etc/group"
echo 'ID=test' > "$R/etc/os-release"; echo 0123456789abcdef0123456789abcdef > "$R/etc/machine-id"; echo host > "$R/etc/hostname"
printf 'LOCKSTEP_SERVER=http://127.0.0.1:7480\nLOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef\n' | tee "$R/etc/lockstep/agent.env" > "$R/etc/lockstep/controller.env"
printf '[Unit]\nDefaultDependencies=no\n[Service]\nEnvironmentFile=/etc/lockstep/agent.env\nExecStart=/bin/sh /root/test\nWorkingDirectory=/root\nStandardOutput=file:/dev/ttyS0\n' > "$U/test.service"
echo good > "$R/usr/share/app/version"
cat > "$R/root/e.toml" <<'EPISODE'
fork_at = "10s"
[[member]]
name = "server"
command = ["sh", "-c", "read v < /usr/share/app/version; sleep 20; echo version $v; [ $v = good ]"]
verdict = true
[[branch]]
name = "calm"
EPISODE
cat > "$R/root/test" <<'TEST'
export HOME=/root
systemctl start lockstep-controller lockstep-agent
for _ in $(seq 20); do lockstep hosts --json 2> /dev/null | grep -q '"up"' && break; sleep 1; done
lockstep hosts --json | grep -q '"up"' || poweroff -f
echo "restriction: $(systemctl show -p RestrictSUIDSGID lockstep-agent)"
lockstep run e.toml --out first; echo "first=$?"
echo broken > /usr/share/app/new; mv /usr/share/app/new /usr/share/app/version
sleep 2
lockstep run e.toml --out second; echo "second=$?"; cat second/*/server.stdout
lockstep run e.toml --out fresh --fresh; echo "fresh=$?"
lockstep replay first/e.calm; echo "replay=$?"
poweroff -f
TEST
printf '#!/bin/sh\nmount -t devtmpfs none /dev 2> /dev/null\nexec /lib/systemd/systemd --unit=test.service\n' > "$R/setup"; chmod +x "$R/setup"
/sbin/mkfs.ext4 -q -d "$R" image 512M > /dev/null || exit 2
timeout 100 qemu-system-x86_64 -nodefaults -display none -no-reboot -m 2048 -cpu max,smap=off -smp 2 -serial stdio -kernel "$KERNEL" \
    -drive file=image,if=none,id=d,format=raw,cache=unsafe -device nvme,drive=d,serial=d \
    -append "root=/dev/nvme0n1 rw rootwait init=/setup console=ttyS0 loglevel=1 panic=-1 mitigations=off cryptomgr.notests" < /dev/null | stdbuf -oL tr -d '\r' | tee console
grep -q '^first=0' console && grep -q '^fresh=1' console || { echo "harness: the scenario did not run"; exit 2; }
grep -q '^second=1' console && grep -q '^replay=2' console && { echo "the change of the host's file was seen by the trunk and by the replay"; exit 0; }
echo "under the shipped unit, after the host's file changed: the next run exited $(sed -n 's/^second=//p' console) where --fresh exits 1, and the replay $(sed -n 's/^replay=//p' console) where 2 is due"; exit 1
