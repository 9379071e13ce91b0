# Some proxies cannot connect to a controller

- **Found by:** A tester, a model.
- **How it shows:** A controller has only an Ed25519 certificate, so a proxy whose TLS does not offer that algorithm cannot connect to it at all. That is the default of Envoy (Contour, Istio, Envoy Gateway, Cilium) and of anything else built on BoringSSL.
- **Cause:** Read. crates/farm/api/src/tls.rs, `identity` and `server`: one Ed25519 key.
- **Why it is open:** No fix has been tried yet. The tester suggested this: the API also has a P-256 certificate, for clients that do not offer Ed25519.
- **Test:** [its reproducer](../../reproducers/open/envoy-ingress-cannot-reach-a-controller.sh).
