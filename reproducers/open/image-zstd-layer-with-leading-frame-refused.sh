#!/bin/sh
# Known issue: So is a zstd layer that starts with a skippable frame.
# Expects: an image with a zstd layer loads (promise K4). A zstd stream may begin with a skippable frame, as all that pzstd writes do, and
# Docker and containerd take it.
# CONTROL=1 leaves that frame out.
T=$(mktemp -d) && cd "$T" || exit 2; trap 'cd /; rm -rf "$T"' EXIT
cat > p.c <<'C'
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    struct stat file = {0};
    char target[512];
    stat("/file", &file);
    printf("%u %ld\n", file.st_uid, (long)readlink("/link", target, sizeof target));
}
C
gcc -static p.c -o p || { echo "harness: cannot compile"; exit 2; }
cat > t.py <<'PY'
import hashlib, io, json, os, struct, subprocess, sys, tarfile
CONTROL = os.environ.get("CONTROL") == "1"
def done(code, text): print(text); sys.exit(code)
def tar(*entries):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w", format=tarfile.PAX_FORMAT) as archive:
        for name, data, fields in entries:
            entry = tarfile.TarInfo(name); entry.mode, entry.size = 0o755, len(data)
            for key, value in fields.items(): setattr(entry, key, value)
            archive.addfile(entry, io.BytesIO(data))
    return out.getvalue()
def run(*entries, pack=bytes):
    layer = tar(("p", open("p", "rb").read(), {}), *entries)
    config = dict(architecture="amd64", os="linux", config=dict(Cmd=["/p"]), rootfs=dict(type="layers", diff_ids=["sha256:" + hashlib.sha256(layer).hexdigest()]))
    manifest = [dict(Config="config.json", RepoTags=["test:1"], Layers=["layer.tar"])]
    open("image.tar", "wb").write(tar(("layer.tar", pack(layer), {}), ("config.json", json.dumps(config).encode(), {}), ("manifest.json", json.dumps(manifest).encode(), {})))
    open("e.toml", "w").write('[[member]]\nname = "m"\nimage = "image.tar"\nverdict = true\n')
    return subprocess.run([os.environ["LOCKSTEP_BIN"], "run", "e.toml", "--real-limit", "60s", "--out", "out"], capture_output=True, text=True)
def zstd(data):
    """One frame of stored blocks, with a window of 128 KiB."""
    starts = range(0, len(data), 1 << 16)
    blocks = (((len(data[at:at + (1 << 16)]) << 3) | (at == starts[-1])).to_bytes(3, "little") + data[at:at + (1 << 16)] for at in starts)
    frame = struct.pack("<IBB", 0xFD2FB528, 0, 7 << 3) + b"".join(blocks)
    return frame if CONTROL else struct.pack("<III", 0x184D2A50, 4, len(frame)) + frame
result = run(pack=zstd)
if result.returncode == 0: done(0, "right: the image loaded and its program ran")
why = [line.strip() for line in (result.stdout + result.stderr).splitlines() if "cannot be used" in line]
done(1, "WRONG: a sound image was refused: " + why[0][:200]) if why else done(2, f"harness: exit {result.returncode}: {result.stderr[-200:]!r}")
PY
XDG_CACHE_HOME=$T/cache python3 -B t.py
