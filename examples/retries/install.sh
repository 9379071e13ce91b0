#!/bin/sh
# Installs a current Go from conda-forge, since Debian's is old. Needs root and micromamba.
set -eu
command -v go > /dev/null && exit 0
[ -x /opt/go/bin/go ] || micromamba create --yes --quiet --prefix /opt/go --channel conda-forge go-nocgo
ln -s /opt/go/bin/go /usr/local/bin/go
