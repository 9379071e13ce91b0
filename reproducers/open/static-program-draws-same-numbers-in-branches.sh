#!/bin/bash
# Known issue: The Antithesis SDK's `get_random()` returns the same numbers in every branch of a fork if the program is statically linked without glibc.
# Expects: Antithesis's SDK works unchanged, and "`get_random()` differs between branches" (C14). A Rust program draws once before
# the fork and once after it. It is linked statically, and loses the note that names glibc, so that it is treated as one with
# musl is. It does not get libvoidstar.so, and four branches then make the same choice.
# CONTROL=1 leaves the note. It needs cargo, and the crate antithesis_sdk 0.4, which the project's tests use.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" CONTROL=${CONTROL:-0}
mkdir -p p/src; cat > p/Cargo.toml <<'E'
[package]
name = "draw"
version = "0.1.0"
edition = "2021"
[dependencies]
antithesis_sdk = { version = "0.4", default-features = false, features = ["full"] }
E
cat > p/src/main.rs <<'E'
use antithesis_sdk::random::get_random;
fn main() { antithesis_sdk::antithesis_init(); get_random(); std::thread::sleep(std::time::Duration::from_secs(5)); println!("{}", get_random()); }
E
flags="-C target-feature=+crt-static"
build() { (cd p && RUSTFLAGS=$flags CARGO_TARGET_DIR=target cargo build -q -j4 --target x86_64-unknown-linux-gnu "$@") > log 2>&1; }
build --offline || build || { cat log; echo "harness: cannot compile"; exit 2; }
[ "$CONTROL" = 1 ] || objcopy -R .note.ABI-tag p/target/x86_64-unknown-linux-gnu/debug/draw 2> log || { cat log; echo "harness: objcopy failed"; exit 2; }
cat > e.toml <<'E'
fork_at = "2s"
[[member]]
name = "m"
command = ["/draw"]
files = { "/draw" = "p/target/x86_64-unknown-linux-gnu/debug/draw" }
verdict = true
E
for branch in a b c d; do printf '[[branch]]\nname = "%s"\n' $branch; done >> e.toml
"$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo "harness: the episode did not pass"; exit 2; }
distinct=$(sort -u out/*/m.stdout | wc -l)
echo "four branches drew $distinct distinct number(s)"; [ $distinct = 4 ]
