#!/bin/bash
# Known issue: A guest's fault line that a buffer cuts just after a value, in a write that is no multiple of 1 KiB, is obeyed as far as the cut, and the rest is refused with an error.
# Expects: only a fault that was asked for is put in force. A driver writes many faults to one stdio stream, with no flush between
# them. The 4,000th byte is the `3` of a partition's `port = 2379`.
# CONTROL=1 flushes after each line.
# Exits 1 if the fault shows, 0 if not, and 2 if the harness failed.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache"
cat > driver.py <<'END'
import ctypes, sys
libc = ctypes.CDLL(None); libc.fopen.restype = ctypes.c_void_p
file = ctypes.c_void_p(libc.fopen(b"/run/lockstep/fault", b"w"))
buffer = ctypes.create_string_buffer(4000); libc.setvbuf(file, buffer, 0, ctypes.c_size_t(4000))
last = 'partition = [["m"], ["s"]], port = 2379\n'
for line in ["heal = true".ljust(4000 - 7 * 512 - last.index("79") - 1) + "\n"] + ["heal = true".ljust(511) + "\n"] * 7 + [last]:
    libc.fputs(line.encode(), file)
    if sys.argv[1] == "1":
        libc.fflush(file)
print("fclose gave", libc.fclose(file))
END
cat > e.toml <<END
guest_faults = true
[[member]]
name = "m"
command = ["python3", "/driver.py", "${CONTROL:-0}"]
files = { "/driver.py" = "driver.py" }
verdict = true
[[member]]
name = "s"
command = ["sleep", "99"]
END
timeout 100 "$LOCKSTEP_BIN" run e.toml --out out > log 2>&1 || { cat log; echo 'harness: the episode did not pass'; exit 2; }
cat out/e/m.stdout
last=$(jq -c '.faults[-1]' out/e/report.json)
case $last in
*'port = 2379'*) echo "RIGHT: $last"; exit 0;;
*'port = 23'*) echo "WRONG: another port was cut: $last"; exit 1;;
esac
echo "harness: the last fault was $last"; exit 2
