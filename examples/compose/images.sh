#!/bin/sh
# Makes DIR/redis_7, a stand-in for the image redis:7, from this machine's Redis and static BusyBox.
set -eu
root=${1:?give the folder to make it in}/redis_7
mkdir -p "$root/bin"
cp /bin/busybox "$root/bin/"
for applet in $(/bin/busybox --list | grep -vx busybox); do
    ln -sf busybox "$root/bin/$applet"
done
for program in redis-server redis-cli redis-check-aof; do
    cp "$(command -v $program)" "$root/bin/"
    ldd "$root/bin/$program" | grep -o '/[^ ]*' | xargs cp --parents --target-directory "$root"
done
