#!/bin/bash
# Known issue: A member's memory is measured only now and then. So shared memory can grow past the cap before its writer is killed, and a process that merely maps it is then killed too.
# Needs luck: on crowded cores, about one run in 70 shows it.
# CONTROL=1 raises the cap over what the shared memory can reach. Exits 1 if the bug shows, 0 if not, and 2 if it could not run.
work=$(mktemp -d) && cd "$work" || exit 2
trap 'rm -rf "$work"' EXIT
cc -O2 -o program "$LOCKSTEP_TREE/crates/cli/tests/programs/holdings.c" -lpthread || exit 2
cap=64; [ "${CONTROL:-}" = 1 ] && cap=76
echo "member = [{ name = 'm', verdict = true, memory = '${cap}MiB', command = ['/program', 'victims'], files = { '/program' = 'program' } }]" > e.toml
"$LOCKSTEP_BIN" run e.toml --repeat 70 --jobs 2 --fresh > log
[ $? -le 1 ] || exit 2
! grep 'm exited with 137' log
