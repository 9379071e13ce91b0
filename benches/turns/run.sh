#!/bin/bash
# How late timers and packets are when eight members wake at once, alone and beside two that never stop computing.
# Usage: benches/turns/run.sh [LOCKSTEP]
set -euo pipefail
lockstep=${1:-target/release/lockstep}
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
gcc -O2 -o "$work/pulse" "$(dirname "$0")/pulse.c"

for index in {0..7}; do
    printf '[[member]]\nname = "pulse%d"\ncommand = ["/pulse", "pulse%d"]\n' "$index" $(((index + 1) % 8))
    printf 'files = { "/pulse" = "pulse" }\nverdict = true\n'
done > "$work/alone.toml"
{
    cat "$work/alone.toml"
    printf '[[member]]\nname = "hog"\ncount = 2\ncommand = ["sh", "-c", "while :; do :; done"]\n'
} > "$work/beside.toml"

for case in alone beside; do
    "$lockstep" run "$work/$case.toml" --out "$work/out" > /dev/null 2>&1
    awk -v name="$case" '
        $2 > median[$1] { median[$1] = $2 }
        $3 > p99[$1] { p99[$1] = $3 }
        END { for (what in p99) printf "%s, %s: the worst member has a median of %d us and a p99 of %d us\n", name, what, median[what], p99[what] }
    ' "$work/out/$case"/pulse?.stdout
done
