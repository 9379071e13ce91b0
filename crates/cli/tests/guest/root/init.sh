#!/bin/sh
# The first process of the virtual machine in which Linux judges the tests of this folder.
set -e
# Nothing can pivot away from the initial RAM disk, so move to a file system of our own.
if [ ! -e /moved ]; then
    /bin/busybox --install -s /bin
    mkdir /new
    mount -t tmpfs -o mode=755 root /new
    for name in bin etc init lib lib64 modules sbin tests usr; do
        [ ! -e /$name ] || cp -a /$name /new
    done
    touch /new/moved
    exec switch_root /new /init
fi
mkdir /dev /proc /run /sys /tmp /work
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -t devtmpfs dev /dev
mkdir /dev/pts /dev/shm
mount -t devpts devpts /dev/pts
mount -t tmpfs shm /dev/shm
mount -t tmpfs run /run
for module in llc stp bridge veth overlay; do
    insmod /modules/$module.ko
done
if [ -e /lib/modules ]; then
    mv /lib/modules/netfilter "/lib/modules/$(uname -r)"
    depmod
    insmod "/lib/modules/$(uname -r)/br_netfilter.ko"
fi
if [ -e /tests/disk_faults ]; then
    insmod /modules/brd.ko rd_nr=1 rd_size=16384
    insmod /modules/dm-mod.ko
    insmod /modules/dm-delay.ko
    gunzip < /etc/ext4.gz > /dev/ram0
elif [ -e /tests/system_watchdog ]; then
    insmod /modules/watchdog.ko
    insmod /modules/softdog.ko
fi
ip link set lo up
cd /work
status=0
# An idle machine's clock jumps ahead, so a test that hangs is ended at once.
setsid timeout -s KILL 300 /tests/* > /stdout < /dev/null || status=$?
stty -F /dev/ttyS1 raw
cat /stdout > /dev/ttyS1
echo "the test ended with $status"
poweroff -f
