#!/bin/sh
# Known issue: So does `lsl`.
# The instruction lsl gives the host's CPU number, as Linux's own vDSO uses it. So a replay on another core differs, although
# the report called the run replayable. Needs gcc and two cores.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
cat > cpu.c <<'END'
#include <stdio.h>
int main(void) { unsigned limit = 0; __asm__ volatile("lsl %1, %0" : "+r"(limit) : "r"(15 * 8 + 3)); printf("cpu %u\n", limit & 0xfff); }
END
gcc cpu.c -o cpu
printf '[[member]]\nname = "m"\ncommand = ["/cpu"]\nfiles = { "/cpu" = "cpu" }\nverdict = true\n' > e.toml
set -- $(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2])')
taskset -c "$1" "$LOCKSTEP_BIN" run e.toml
status=0
taskset -c "$2" "$LOCKSTEP_BIN" replay out/e || status=$?
[ $status != 3 ] || { echo "the run saw $(cat out/e/m.stdout), and its replay on core $2 differed"; exit 1; }
