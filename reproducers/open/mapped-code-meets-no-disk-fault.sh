#!/bin/bash
# Known issue: A program can run mapped code that is not cached, although a `disk` fault fails every read.
# CONTROL=1 maps the file as data, and loads from it.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; work=$(realpath "$(mktemp -d)") && cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT
export XDG_CACHE_HOME="$work/cache" XDG_STATE_HOME="$work/state"
cat > a.py <<'END'
import ctypes, mmap, os, sys, time
if not os.path.exists("/srv/code"):
    for name in ("code", "optional"):
        open("/srv/" + name, "wb").write(b"\xc3" * 4096)    # ret
    os.sync()
    time.sleep(100)
try:
    open("/srv/optional", "rb").read()    # so that the fault has acted
except OSError:
    pass
is_data = sys.argv[1] == "1"
map_file = ctypes.CDLL(None).mmap
map_file.restype, map_file.argtypes = ctypes.c_void_p, [ctypes.c_long] * 6
address = map_file(0, 4096, mmap.PROT_READ | (0 if is_data else mmap.PROT_EXEC), mmap.MAP_PRIVATE, os.open("/srv/code", os.O_RDONLY), 0)
if os.fork() == 0:
    ctypes.string_at(address, 1) if is_data else ctypes.CFUNCTYPE(None)(address)()
    os._exit(0)
code = os.waitstatus_to_exitcode(os.wait()[1])
print(f"the child ended with {code}.")
sys.exit(code != 0)
END
cat > e.toml <<END
fault = [{ at = "5s", disk = { member = "m", fail_reads = 1.0 } }, { at = "6s", restart = "m" }]
member = [{ name = "m", files = { "/a.py" = "a.py" }, command = ["python3", "/a.py", "${CONTROL:-0}"], verdict = true }]
END
timeout 200 "$LOCKSTEP_BIN" run e.toml > log 2>&1; code=$?
case $code,$("$LOCKSTEP_BIN" logs out/e m) in
0,*'ended with 0.'*) echo "wrong: the code came from a disk that fails every read, and the run passed"; exit 1 ;;
1,*'ended with -7.'*) echo "right: the child got SIGBUS, and the run failed" ;;
*) cat log; echo "it could not run"; exit 2 ;;
esac
