#!/bin/bash
export KIND_CLUSTER_NAME=shop
case $(cat /run/lockstep/branch) in
*nodes) { cat kind.yaml && echo '  - role: worker'; } | kind create cluster --config - ;;
*again) kubectl create configmap old && kind delete cluster && kind create cluster ;;
*edit) echo edited > app/greeting && make image ;;
*flag) echo edited > app/greeting && docker buildx --builder ci build -t shop:dev app ;;
*unknown) docker compose -f compose.yaml build ;;
*inherited) touch app/new.conf && make image ;;
*argument) make image FLAVOUR=other ;;
*compiled) make tool-image FLAVOUR=other ;;
*twice) make tool-image STAMP=old && make tool-image STAMP=new ;;
*archive)
    mkdir old && docker save shop:dev | tar -xC old
    for blob in old/blobs/sha256/*; do echo >> "$blob"; done
    tar -cC old . | kind load image-archive /dev/stdin
    ;;
esac 2> /dev/null
exit 0
