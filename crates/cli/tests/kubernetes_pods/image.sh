#!/bin/bash
# Prints an archive of example.test/app:1, which has BusyBox, and then four layers of 300 files of 100,000 bytes.
set -eu
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT
tar -cf 0.tar --transform 's,^,bin/,' -C /bin busybox
for layer in 1 2 3 4; do
    mkdir data
    head -c 30000000 /dev/urandom | split -d -a 3 -b 100000 - "data/$layer-"
    tar -cf $layer.tar --sort name --remove-files data
done
ids=$(sha256sum ?.tar | awk '{ print "\"sha256:" $1 "\"" }' | paste -sd ,)
echo '{"architecture":"amd64","os":"linux","config":{"Env":["PATH=/bin"]},"rootfs":{"type":"layers","diff_ids":['"$ids"']}}' > config.json
echo '[{"Config":"config.json","RepoTags":["example.test/app:1"],"Layers":["0.tar","1.tar","2.tar","3.tar","4.tar"]}]' > manifest.json
tar -c ./*
