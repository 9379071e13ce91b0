#!/bin/bash
# Known issue: A controller has only an Ed25519 certificate, so a proxy whose TLS does not offer that algorithm cannot connect to it at all.
# Needs room: it may not run, or may pass, on a crowded machine.
# CONTROL=1 adds Ed25519 to the algorithms that are offered.
unshare --map-root-user --net true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers exec unshare --map-root-user --net sh -c 'ip link set lo up && exec python3 -B -' <<'PY'
from nodes import *

USUAL = "ecdsa_secp256r1_sha256:rsa_pss_rsae_sha256:rsa_pkcs1_sha256:ecdsa_secp384r1_sha384:rsa_pss_rsae_sha384:rsa_pkcs1_sha384:rsa_pss_rsae_sha512:rsa_pkcs1_sha512"

def steps(farm):
    farm.env["HOME"] = farm.folder
    farm.spawn("controller", "--listen", farm.address.replace("127.0.0.1", "0.0.0.0"), "--data", "controller")
    def ask(algorithms):
        line = ["openssl", "s_client", "-quiet", "-connect", farm.address, "-sigalgs", algorithms]
        request = "GET /healthz HTTP/1.1\r\nHost: farm\r\nConnection: close\r\n\r\n"
        return subprocess.run(line, input=request, capture_output=True, text=True, timeout=20)
    until(lambda: "200 OK" in ask(USUAL + ":ed25519").stdout, 20, "the controller")
    asked = ask(USUAL + ":ed25519" * CONTROL)
    done(int("200 OK" not in asked.stdout), "/healthz gives " + (asked.stdout.splitlines() or [asked.stderr.strip()[-160:]])[0])

run(steps)
PY
