# shellcheck shell=bash
# Shared by the scripts that make packages. They run at the top of the checkout.
umask 022

# LOCKSTEP_BIN names a program that is built already.
[ -n "${LOCKSTEP_BIN-}" ] || cargo build --release --locked --package lockstep
binary=${LOCKSTEP_BIN:-${CARGO_TARGET_DIR:-target}/release/lockstep}
# shellcheck disable=SC2034
version=$("$binary" --version | cut -d ' ' -f 2)

put() { install -D -m 644 /dev/stdin "$1"; }

# Fills a prefix, such as a package's /usr, with the program and its manuals.
install_in() {
    local share=$1/share
    install -D --strip "$binary" "$1/bin/lockstep"
    "$binary" man --out "$share/man/man1"
    gzip -9n "$share"/man/man1/*
    "$binary" completions bash | put "$share/bash-completion/completions/lockstep"
    "$binary" completions zsh | put "$share/zsh/vendor-completions/_lockstep"
    "$binary" completions fish | put "$share/fish/vendor_completions.d/lockstep.fish"
    "$binary" schema | put "$share/lockstep/episode.schema.json"
    put "$share/doc/lockstep/copyright" < LICENSE
    gzip -9n < CHANGELOG.md | put "$share/doc/lockstep/changelog.gz"
    git ls-files -z README.md docs examples | xargs -0 cp --parents --target-directory "$share/doc/lockstep"
    put "$share/lockstep/apparmor-profile" < packaging/apparmor/lockstep
}
