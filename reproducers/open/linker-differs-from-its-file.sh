#!/bin/sh
# Known issue: The dynamic linker's `cpuid` instructions are rewritten, so a program that compares that code with its file finds it changed.
# Expects: mapped code equals its file, as a check for hooks demands. CONTROL=1 compares that of libffi.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
[ "${CONTROL:-0}" = 0 ] && name=/ld-linux || name=/libffi
cat > a.py <<T
import ctypes, os
span, _, offset, _, _, path = next(it for it in open("/proc/self/maps") if "r-xp" in it and "$name" in it).split()
start, end = (int(it, 16) for it in span.split("-"))
is_same = ctypes.string_at(start, end - start) == os.pread(os.open(path, os.O_RDONLY), end - start, int(offset, 16))
print("RIGHT" if is_same else f"WRONG: the code differs from {path}")
T
[ "$(/usr/bin/python3 a.py)" = RIGHT ] || exit 2
printf '[[member]]\nname = "m"\ncommand = ["python3", "/a.py"]\nfiles = { "/a.py" = "a.py" }\nverdict = true\n' > e.toml
timeout 55 "$LOCKSTEP_BIN" run e.toml || exit 2
! grep WRONG out/e/m.stdout
