#!/bin/sh
# Known issue: An image's file loses its owner, and a link its target, beside a line feed.
# Expects: an image's files keep their numeric owners, and links their targets (promise K4). A PAX record may hold a line feed: the
# capabilities cap_dac_override and cap_fowner together are the byte 0x0a. The other records of that header still count, such as an owner too
# large for the old field.
# CONTROL=1 has another capability, and no line feed in the link's target.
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
OWNER, target = 1000660000, "a" * 120 + ("-" if CONTROL else "\n") + "b" * 20
capabilities = struct.pack("<5I", 0x02000001, 0x02 if CONTROL else 0x0A, 0, 0, 0).decode("utf-8", "surrogateescape")
result = run(("file", b"data", dict(uid=OWNER, pax_headers={"SCHILY.xattr.security.capability": capabilities})), ("link", b"", dict(type=tarfile.SYMTYPE, linkname=target)))
if result.returncode: done(2, f"harness: exit {result.returncode}: {result.stderr[-200:]!r}")
owner, length = map(int, open("out/e/m.stdout").read().split())
wrong = (owner, length) != (OWNER, len(target))
done(int(wrong), f"{'WRONG' if wrong else 'right'}: the file of user {OWNER} belongs to {owner}, and the link's target has {length} of its {len(target)} bytes")
PY
XDG_CACHE_HOME=$T/cache python3 -B t.py
