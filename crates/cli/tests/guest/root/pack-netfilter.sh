#!/bin/sh
# usage: pack-netfilter.sh LINUX
# Adds to `root`, the virtual machine's files, the netfilter modules in LINUX and this machine's programs for them.
set -eu
mkdir -p root/etc root/lib/modules root/sbin root/usr/sbin
cp -r "$1/netfilter" root/lib/modules
cp /etc/protocols root/etc
ln -s /bin/busybox root/sbin/modprobe
programs="/usr/sbin/conntrack /usr/sbin/nft /usr/sbin/xtables-nft-multi"
for file in $programs $(for program in $programs; do ldd "$program"; done | grep -o '/[^ ]*') /usr/lib/x86_64-linux-gnu/libm.so.6; do
    install -D "$file" "root$file"
done
cp -a /usr/lib/x86_64-linux-gnu/xtables root/usr/lib/x86_64-linux-gnu
for name in iptables ip6tables; do
    for end in "" -save -restore; do
        ln -s xtables-nft-multi "root/usr/sbin/$name-nft$end"
    done
done
