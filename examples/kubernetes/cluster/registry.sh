#!/bin/sh
# A registry, for a member named `registry`. It serves each archive in /images, so that `shop:dev` is `registry:5000/shop:dev`.
set -eu
cat > /tmp/registry.yml << END
version: 0.1
log: { level: error, accesslog: { disabled: true } }
storage: { filesystem: { rootdirectory: /var/lib/registry } }
END
# Its own port opens only once all images are there.
REGISTRY_HTTP_ADDR=127.0.0.1:5001 docker-registry serve /tmp/registry.yml &
until ss -Hltn sport 5001 | grep -q .; do sleep 0.1; done
for archive in /images/*.tar; do
    [ -e "$archive" ] || continue
    name=$(tar -xOf "$archive" manifest.json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0]["RepoTags"][0])')
    skopeo --insecure-policy copy --quiet --preserve-digests --dest-tls-verify=false \
        "docker-archive:$archive" "docker://127.0.0.1:5001/${name##*/}"
done
kill $!
REGISTRY_HTTP_ADDR=:5000 exec docker-registry serve /tmp/registry.yml
