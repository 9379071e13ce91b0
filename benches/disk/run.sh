#!/bin/sh
# usage: run.sh [LOCKSTEP]
# Gives the CPU time of file operations on this machine, in a guest, and in a guest that can lose unflushed writes.
set -eu
lockstep=$(realpath "${1:-target/release/lockstep}")
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cc -O2 -o "$scratch/files" "$(dirname "$0")/files.c"
cd "$scratch"
echo "Linux:"
./files
for tracked in false true; do
    cat > disk.toml <<END
guest_faults = $tracked
member = [{ name = "m", command = ["/files"], files = { "/files" = "files" }, verdict = true }]
END
    "$lockstep" run disk.toml --out "out-$tracked" > /dev/null
    echo "guest, tracking unflushed writes = $tracked:"
    cat "out-$tracked/disk/m.stdout"
done
