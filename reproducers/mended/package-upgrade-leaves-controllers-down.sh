#!/bin/bash
# An upgrade of the package starts an enabled unit that has failed, as a controller's does once a newer one has taken its store.
# It boots systemd under QEMU. CONTROL=1 leaves the failure out.
BINARY=$(realpath "$LOCKSTEP_BIN") && TREE=$(realpath "${LOCKSTEP_TREE:-.}") || exit 2
T=$(mktemp -d); trap 'rm -rf "$T"' EXIT; cd "$T" || exit 2; R=$T/image/r
mkdir -p $R/{usr/{bin,sbin,lib,lib64},etc/lockstep,proc,sys,dev,run,tmp,root,var/{tmp,log,cache,lib/dpkg/{updates,info}}}
for d in bin sbin lib lib64; do ln -s usr/$d $R/$d; done; chmod 1777 $R/tmp $R/var/tmp
add() { for f in "$@" $(ldd "$@" 2> /dev/null | grep -o '/[^ :]* (' | cut -d ' ' -f 1 | sort -u); do install -D "$f" "$R$f"; done; }
add /lib/systemd/systemd{,-journald} /usr/bin/{systemctl,journalctl,dpkg,dpkg-deb,dpkg-split,tar,diff,perl,deb-systemd-invoke,busybox,rm,dash} /usr/sbin/start-stop-daemon /lib/x86_64-linux-gnu/libgcc_s.so.1
cp -a /usr/lib/x86_64-linux-gnu/perl-base $R/usr/lib/x86_64-linux-gnu/; ln -s dash $R/usr/bin/sh; ln -s true $R/usr/sbin/ldconfig; ln -s ../bin/busybox $R/usr/sbin/true
for a in $(busybox --list); do [ -e $R/usr/bin/$a ] || ln -s busybox $R/usr/bin/$a; done
mkdir -p $R/lib/systemd/system; for t in sysinit basic multi-user network-online; do printf '[Unit]\nDefaultDependencies=no\n' > $R/lib/systemd/system/$t.target; done
cp /lib/systemd/system/systemd-journald.{service,socket} $R/lib/systemd/system/; sed -i 's/ systemd-journald-\(dev-log\|audit\).socket//g' $R/lib/systemd/system/systemd-journald.service
printf '[Unit]\nWants=systemd-journald.service\n[Service]\nExecStart=/bin/sh -c "sh /test; echo the test ended with $$?; poweroff -f"\nStandardOutput=tty\nTTYPath=/dev/ttyS0\n' > $R/lib/systemd/system/test.service
install -D {,$R}/etc/ssl/certs/ca-certificates.crt; cp /etc/{passwd,group,os-release} $R/etc/; touch $R/var/lib/dpkg/status; echo 0123456789abcdef0123456789abcdef > $R/etc/machine-id
install -Ds "$BINARY" package/usr/bin/lockstep; install -Dm644 -t package/lib/systemd/system "$TREE"/packaging/systemd/*; install -D -t package/DEBIAN "$TREE"/packaging/debian/*
printf 'Package: lockstep\nVersion: 0.1.0\nArchitecture: amd64\nMaintainer: x\nDescription: x\n' > package/DEBIAN/control
dpkg-deb -Znone --root-owner-group --build package $R/lockstep.deb > /dev/null || exit 2
cp /usr/bin/busybox image/; printf '#!/busybox sh\n/busybox mkdir /n; /busybox mount -t tmpfs -o mode=755,size=2g none /n; /busybox mv /r/* /n/; /busybox ip link set lo up\nexec /busybox switch_root /n /lib/systemd/systemd --unit=test.service --show-status=no\n' > image/init; chmod +x image/init
boot() { (cd image; find . | busybox cpio -o -H newc 2> /dev/null > ../initrd); rm -rf image package
    timeout ${1:-280} qemu-system-x86_64 -nographic -no-reboot -nic none -cpu max -smp 2 -m 3G -kernel /usr/local/share/lockstep-tests/linux/vmlinuz -initrd initrd -append 'console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests' < /dev/null | tr -d '\r' | tee console | sed -n '/^begin/,$p'
    code=$(sed -n 's/^the test ended with //p' console); [ -n "$code" ] || tail console; exit ${code:-2}; }
{ echo "CONTROL=$CONTROL"; cat <<'TEST'; } > $R/test
echo; echo begin
settings() { printf 'LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef\nLOCKSTEP_LISTEN=%s\n' $1 > /etc/lockstep/controller.env; }
state() { systemctl is-active lockstep-$1; }
dpkg -i /lockstep.deb > /dev/null || exit 2
# A bad address ends it with the same code as a newer store does.
settings nowhere; [ -z "$CONTROL" ] || settings 127.0.0.1:7480
systemctl enable --now lockstep-controller 2> /dev/null || exit 2
[ -n "$CONTROL" ] || until [ "$(state controller)" = failed ]; do sleep 0.2; done
settings 127.0.0.1:7480
dpkg -i /lockstep.deb > /dev/null || exit 2
echo "after the upgrade the controller is $(state controller), and the agent $(state agent)"
[ "$(state controller) $(state agent)" = "active inactive" ]
TEST
boot
