#!/bin/sh
# usage: build.sh [GREETING]
# Builds go-test.toml's test into build/, and into build/images its image and that of ../hunts/statefulset.toml.
# Needs Go, and Debian's busybox-static and redis-server.
set -eu
cd "$(dirname "$0")"
CGO_ENABLED=0 go test -C e2e -c -buildvcs=false -o ../build/e2e.test
mkdir -p build/shop build/redis build/images
echo "${1:-open}" > build/shop/index.html
./make-image.sh registry.example/acme/shop:dev build/shop '["busybox", "httpd", "-f", "-h", "/"]' /bin/busybox > build/images/shop.tar
./make-image.sh registry.example/acme/redis:dev build/redis '["redis-server"]' /bin/sh /usr/bin/redis-server > build/images/redis.tar
