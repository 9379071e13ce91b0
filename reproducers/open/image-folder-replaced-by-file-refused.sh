#!/bin/sh
# Known issue: A valid image in which a file replaces a folder is refused.
# Expects: images from umoci load, with their whiteouts (K4). Where a folder is replaced by a file, `umoci repack` writes the
# file and then a whiteout for each name that was in the folder, and `umoci unpack` takes that. Here the same layer is
# refused with "Not a directory". CONTROL=1 leaves the whiteout out.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
cat > image.py <<'PY'
import hashlib, io, json, subprocess, tarfile
def tar(entries):
    """Each entry is a name and its bytes, or None for a folder."""
    bytes = io.BytesIO()
    with tarfile.open(fileobj=bytes, mode="w") as archive:
        for name, data in entries:
            entry = tarfile.TarInfo(name)
            entry.mode, entry.size, entry.type = 0o755, len(data or b""), tarfile.DIRTYPE if data is None else tarfile.REGTYPE
            archive.addfile(entry, io.BytesIO(data or b""))
    return bytes.getvalue()
def save(program, layers, **settings):
    """Writes image.tar as `docker save` does, with this C program as its command, and an episode that runs it."""
    subprocess.run(["gcc", "-static", "-w", "-xc", "-", "-o", "check"], input=program.encode(), check=True)
    layers = [tar([("check", open("check", "rb").read())]), *layers]
    digests = ["sha256:" + hashlib.sha256(layer).hexdigest() for layer in layers]
    config = dict(architecture="amd64", os="linux", config=dict(Cmd=["/check"], **settings), rootfs=dict(type="layers", diff_ids=digests))
    names = [f"{n}/layer.tar" for n in range(len(layers))]
    parts = [("manifest.json", json.dumps([dict(Config="config.json", Layers=names)]).encode()), ("config.json", json.dumps(config).encode())]
    open("image.tar", "wb").write(tar(parts + list(zip(names, layers))))
    open("e.toml", "w").write('[[member]]\nname = "m"\nimage = "image.tar"\nverdict = true\n')
PY
python3 - "${CONTROL:-0}" <<'PY' || exit 2
import image, sys
program = '#include <sys/stat.h>\nint main() { struct stat it; return stat("/conf", &it) || !S_ISREG(it.st_mode); }'
upper = [("conf", b"text")] + [("conf/.wh.app.ini", b"")] * (sys.argv[1] != "1")
image.save(program, [image.tar([("conf", None), ("conf/app.ini", b"old")]), image.tar(upper)])
PY
timeout 60 "$L" run e.toml; code=$?
[ $code = 0 ] && { echo "the file took the folder's place"; exit 0; }
echo "an image in which a file replaces a folder, as umoci writes it, gave exit code $code"; exit 1
