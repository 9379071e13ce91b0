#!/bin/sh
# usage: build.sh [GREETING]
# Builds go-test.toml's test and its image into build/. Needs Go and install.sh.
set -eu
cd "$(dirname "$0")"
CGO_ENABLED=0 go test -C e2e -c -buildvcs=false -o ../build/e2e.test
mkdir -p build/shop
echo "${1:-open}" > build/shop/index.html
./make-image.sh shop:dev build/shop '["busybox", "httpd", "-f", "-h", "/"]' /usr/local/lib/kubernetes/bin/busybox > build/shop.tar
