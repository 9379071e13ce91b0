#!/bin/bash
# Known issue: A placeholder `libvoidstar.so` that a member installs after it boots, or that is inside one of its containers, swallows the assertions of Antithesis's SDKs.
# The program loads the library as those SDKs do. CONTROL=1 installs nothing.
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; T=$(mktemp -d); cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
export XDG_CACHE_HOME=$T/cache
echo 'void fuzz_json_data(void) {} void fuzz_flush(void) {}' | gcc -shared -fPIC -x c - -o stub.so || exit 2
cat > check.py <<'END'
import ctypes, json, os, shutil
if not os.environ["CONTROL"]:
    shutil.copy("/stub.so", "/usr/lib/new.so")
    os.rename("/usr/lib/new.so", "/usr/lib/libvoidstar.so")
library = ctypes.CDLL("/usr/lib/libvoidstar.so")
false = dict(id="a", message="a", assert_type="always", display_type="Always", hit=True, must_hit=True, condition=False)
line = json.dumps({"antithesis_assert": false}).encode()
library.fuzz_json_data(line, ctypes.c_size_t(len(line)))
library.fuzz_flush()
END
cat > e.toml <<END
[[member]]
name = "m"
command = ["python3", "/check.py"]
env = { CONTROL = "$CONTROL" }
files = { "/check.py" = "check.py", "/stub.so" = "stub.so" }
verdict = true
END
timeout 60 "$LOCKSTEP_BIN" run e.toml > said 2>&1; code=$?; cat said
! grep -q 'm exited with' said || exit 2
case $code in 0) echo "a false assertion passed"; exit 1;; 1) exit 0;; *) exit 2;; esac
