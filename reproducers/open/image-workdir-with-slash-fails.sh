#!/bin/sh
# Known issue: An image whose `WorkingDir` ends in a slash is `cluster-failed`.
# Expects: an image's `WorkingDir` applies (K4). Here it is "/app/", as `WORKDIR /app/` leaves it. The episode is started four
# times and ends as `cluster-failed`, exit code 3, with advice about a `working_dir` that the file does not have.
# CONTROL=1 has "/app".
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
python3 - "$([ "$CONTROL" = 1 ] && echo /app || echo /app/)" <<'PY' || exit 2
import image, sys
program = '#include <string.h>\n#include <unistd.h>\nint main() { char path[99]; return strcmp(getcwd(path, 99), "/app") != 0; }'
image.save(program, [image.tar([("app", None)])], WorkingDir=sys.argv[1])
PY
timeout 60 "$L" run e.toml; code=$?
[ $code = 0 ] && { echo "the command ran in /app"; exit 0; }
grep -q working_dir out/e/report.json || exit 2
echo "an image whose WorkingDir ends in a slash cannot be run: exit code $code"; exit 1
