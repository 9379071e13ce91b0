KIND := $(CURDIR)/bin/kind
export KIND_CLUSTER_NAME := shop

e2e: cluster image
	$(KIND) load docker-image shop:dev
	./e2e.sh
	$(KIND) delete cluster

cluster:
	$(KIND) delete cluster
	$(KIND) get clusters | grep -qx shop || $(KIND) create cluster --config kind.yaml --image kindest/node:v1.34.3 --wait 1m

image:
	docker build --build-arg PID=$$$$ --build-arg FLAVOUR=$(FLAVOUR) -t shop:dev app

# Git ignores both files, as it would a compiled program.
tool-image:
	echo "$(FLAVOUR)" > tool/made
	echo "$(STAMP)" > tool/stamp
	docker build -t tool:dev tool
