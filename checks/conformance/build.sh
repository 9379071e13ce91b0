#!/bin/bash
# usage: build.sh FOLDER
# Builds Kubernetes 1.20's e2e.test from Debian 12's source package, and stand-ins for the images that it needs.
# FOLDER gets those and the episode. Needs apt and micromamba, and no root.
set -euo pipefail
own=$(cd "$(dirname "$0")" && pwd)
mkdir -p "${1:?name a folder}"/images
out=$(cd "$1" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
source=$work/src/k8s.io/kubernetes

fetch_source() {
    mkdir -p lists/partial cache/archives/partial sources src/k8s.io
    sed 's/^Types: deb$/Types: deb-src/' /etc/apt/sources.list.d/debian.sources > sources/debian.sources
    local apt=(apt-get -qq -o Dir::Etc::sourcelist=/dev/null -o "Dir::Etc::sourceparts=$work/sources" -o "Dir::State::lists=$work/lists" -o "Dir::Cache=$work/cache")
    "${apt[@]}" update
    "${apt[@]}" source --download-only kubernetes
    tar xf kubernetes_*.orig.tar.gz
    mv kubernetes-1.20.2 "$source"
}

compile() (
    micromamba create --yes --quiet --prefix "$work/go" --channel conda-forge go-nocgo=1.17
    export CGO_ENABLED=0 GO111MODULE=off GOFLAGS='' GOPATH=$work GOCACHE=$work/go-cache PATH=$work/go/bin:$PATH
    cd "$source"
    go build -o "$work/go-bindata" ./vendor/github.com/go-bindata/go-bindata/go-bindata
    embed=("$work/go-bindata" -nometadata -pkg generated -ignore .jpg -ignore .png -ignore .md -ignore 'BUILD(\.bazel)?')
    "${embed[@]}" -o test/e2e/generated/bindata.go test/{conformance/testdata,e2e/testing-manifests,e2e_node/testing-manifests,images,fixtures}/...
    "${embed[@]}" -nocompress -o staging/src/k8s.io/kubectl/pkg/generated/bindata.go translations/...
    go test -vet=off -c -o "$out/e2e.test" ./test/e2e
    go build -o "$work/agnhost" ./test/images/agnhost
    go build -o "$work/nnp" ./test/images/nonewprivs
)

image() {
    "$own/../../examples/kubernetes/make-image.sh" "registry.example/$1" "${@:2}" > "$out/images/${1/:/_}.tar"
}

# As a container's first process, a server would not hear TERM.
serve() {
    echo "[\"sh\", \"-c\", \"trap exit TERM; $1 & wait\"]"
}

make_images() {
    apt-get -qq download busybox-static bind9-dnsutils bind9-libs netcat-openbsd libbsd0 libmd0 libuv1 liblmdb0 libjemalloc2 \
        libprotobuf-c1 libfstrm0 libmaxminddb0 libjson-c5 libedit2 libnghttp2-14
    for package in *.deb; do dpkg-deb --extract "$package" debian; done

    install -D -t shell/bin debian/bin/busybox
    for applet in $(debian/bin/busybox --list); do [ -e "shell/bin/$applet" ] || ln -s busybox "shell/bin/$applet"; done
    install -d -m 1777 shell/tmp
    mkdir -p shell/{etc,root,usr/bin,var/run}
    echo root:x:0:0::/root:/bin/sh > shell/etc/passwd
    echo root:x:0: > shell/etc/group
    image busybox:1.29 shell '["sh"]'
    image pause:3.2 shell "$(serve 'sleep 2147483647')"
    image nonroot:1.0 shell '["sh"], "User": "1234"'

    for root in web nautilus privileged dns; do cp -a shell $root; done
    mkdir -p web/usr/local/apache2/htdocs
    echo '<html><body><h1>It works!</h1></body></html>' > web/usr/local/apache2/htdocs/index.html
    for name in httpd:2.4.3{8,9}-alpine nginx:1.1{4,5}-alpine; do
        image "$name" web "$(serve 'httpd -f -p 80 -h /usr/local/apache2/htdocs')"
    done
    cp "$source"/test/images/nautilus/html/* nautilus
    image nautilus:1.0 nautilus "$(serve 'httpd -f -p 80 -h /')"
    install -D -m 6755 nnp privileged/usr/local/bin/nnp
    image nonewprivs:1.0 privileged '["nnp"]'

    # BusyBox's own shell would run its own nc, which has no -z.
    rm dns/bin/{nc,sh}
    cp /usr/bin/dash dns/bin/sh
    cp debian/bin/nc.openbsd dns/bin/nc
    cp debian/usr/bin/dig dns/bin
    mkdir -p dns/lib/x86_64-linux-gnu
    LD_LIBRARY_PATH=$work/debian/usr/lib/x86_64-linux-gnu ldd dns/bin/{dig,nc} | grep -o '=> /[^ ]*' | cut -c4- | sort -u |
        xargs cp -L -t dns/lib/x86_64-linux-gnu
    image jessie-dnsutils:1.0 dns '["sh"]' /usr/bin/getent

    cp agnhost "$source"/test/images/agnhost/porter/localhost.* dns
    ln -s agnhost dns/agnhost-2
    mkdir dns/uploads
    image agnhost:2.21 dns '["pause"], "Entrypoint": ["/agnhost"]' /usr/bin/getent /usr/bin/curl /bin/bash
}

fetch_source
compile
make_images
for key in gcAuthenticated dockerLibrary e2e e2eVolume promoterE2e buildImage invalid gc sigStorage gcrRelease private sample; do
    echo "${key}Registry: registry.example"
done > "$out/registries.yaml"
cp "$own/conformance.toml" "$out"
