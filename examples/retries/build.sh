#!/bin/sh
# Builds the client and the ledger into build/. Needs Go and Rust.
set -eu
cd "$(dirname "$0")"
CGO_ENABLED=0 go build -C client -buildvcs=false -o ../build/client
cargo build --quiet --locked --manifest-path ledger/Cargo.toml --target-dir build/cargo
ln -f build/cargo/debug/ledger build/ledger
