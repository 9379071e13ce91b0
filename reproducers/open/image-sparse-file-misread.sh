#!/bin/sh
# Known issue: A sparse file in an image is garbled.
# Expects: an image's files are as its layers have them, or else the image is refused (K4, K5). Here a layer has a sparse
# file in the POSIX format, as `tar --sparse --format=posix` writes it. The guest has no such file, and has a folder
# GNUSparseFile.N with a garbled one instead, and nothing says so. CONTROL=1 uses tar's GNU format.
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
mkdir -p layer/data; printf head > layer/data/db; truncate -s 1M layer/data/db; printf tail >> layer/data/db
tar -C layer --sparse --format=$([ "$CONTROL" = 1 ] && echo gnu || echo posix) -cf layer.tar data || exit 2
[ "$(stat -c %s layer.tar)" -lt 100000 ] || { echo "this file system has no holes"; exit 2; }
python3 - <<'PY' || exit 2
import image
program = '#include <sys/stat.h>\nint main() { struct stat it; return stat("/data/db", &it) || it.st_size != 1048580; }'
image.save(program, [open("layer.tar", "rb").read()])
PY
timeout 60 "$L" run e.toml
case $? in
    0) echo "the guest has the file"; exit 0;;
    2) echo "the image was refused"; exit 0;;
    1) echo "the image was taken, and the guest lacks its sparse file"; exit 1;;
esac
exit 2
