#!/bin/bash
set -euxo pipefail
refused() { ! "${@:2}" 2> refusal && grep -F -- "$1" refusal; }

[ "$(kind get clusters)" = shop ]
[ "$(kind get nodes)" = shop-control-plane ]
[ -z "$(kind get nodes --name other)" ]
kind version | grep -E '^kind v0\.[0-9]+\.[0-9]'
refused 'already exist' kind create cluster
refused 'named "shop"' kind get kubeconfig --name other
refused 'no image "lost:dev"' kind load docker-image lost:dev
refused help docker build --help
refused 'docker run --rm shop:dev' docker run --rm shop:dev

kind get kubeconfig --internal > printed
grep -x 'current-context: kind-shop' printed
kubectl config set-context other --kubeconfig merged
kind export kubeconfig --kubeconfig merged
kubectl config get-contexts other --kubeconfig merged
for file in printed merged ~/.kube/config; do kubectl get node shop-control-plane --kubeconfig "$file"; done

echo new > app/notes.txt
make image
make tool-image
touch tool/uncopied
make tool-image
refused 'the one that it builds' docker pull shop:dev
docker save -o shop.tar shop:dev
skopeo --insecure-policy copy --quiet docker-archive:shop.tar docker-archive:copy.tar:shop:dev
gzip copy.tar
kind load --name shop image-archive shop.tar copy.tar.gz
# Skopeo would rewrite the image's configuration as it converted the archive.
mkdir oci && tar -xf shop.tar -C oci --exclude manifest.json
echo "{\"config\": {\"digest\": \"$(docker inspect --format '{{.Id}}' shop:dev)\"}}" > manifest
read -r sum _ < <(sha256sum manifest) && mv manifest "oci/blobs/sha256/$sum"
name='"annotations": {"org.opencontainers.image.ref.name": "shop:dev"}'
echo "{\"manifests\": [{\"digest\": \"sha256:$sum\", $name}]}" > oci/index.json
tar -cf oci.tar -C oci .
zstd --quiet oci.tar
kind load image-archive oci.tar oci.tar.zst

kubectl run greeter --image shop:dev --image-pull-policy Never --restart Never
kubectl wait pod/greeter --for jsonpath='{.status.phase}'=Succeeded --timeout 2m
[ "$(kubectl logs greeter)" = "$(cat app/greeting)" ]
kind export logs logs
grep -F "$(cat app/greeting)" logs/shop-control-plane/pods/default_greeter_*/greeter/0.log

kubectl apply -f https://files.example/v1/seed.yaml
curl -fsS https://files.example/v1/seed.yaml | grep seed
/usr/bin/python3 -c 'import urllib.request; urllib.request.urlopen("https://files.example/v1/seed.yaml")'
curl -fsS --cacert env/lib/python3/site-packages/certifi/cacert.pem https://files.example/v1/seed.yaml
refused 403 curl -fsS https://files.example/v2/seed.yaml
helm repo add all http://charts.example:8080
helm install tiny all/tiny
kubectl get configmap seed tiny

kind delete cluster --kubeconfig merged
[ "$(kubectl config get-contexts --output name --kubeconfig merged)" = other ]
[ -z "$(kind get clusters)" ]
refused current-context kubectl config current-context
