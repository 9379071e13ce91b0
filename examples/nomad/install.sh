#!/bin/sh
# Installs Nomad 1.6, the last under an open-source licence, from conda-forge. Needs root and micromamba.
set -eu
command -v nomad > /dev/null && exit 0
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
micromamba create --yes --quiet --prefix "$work/conda" --channel conda-forge nomad=1.6
install "$work/conda/bin/nomad" /usr/local/bin/
