#!/bin/sh
# Go and Cargo run this in place of each test program. It notes how they would have run that.
set -eu
notes=$(mktemp -d "${0%/*}/program.XXXXXX")
cp "$1" "$notes/program"
pwd -P > "$notes/folder"
printf '%s\0' "$@" > "$notes/words"
env -0 > "$notes/env"
