# With the Helm chart, an outage of the store fails CI jobs

- **Found by:** A tester, a model.
- **How it shows:** With the Helm chart, an outage of the object store makes every controller unready, so the clients' Service has no endpoint, and behind an Ingress a `run` whose batch was accepted exits with 3 after a minute instead of waiting for the store.
- **Cause:** Read. packaging/helm/lockstep/templates/controller.yaml gates the clients' Service on /readyz, which is 503 on all controllers at once, and crates/farm/client/src/patience.rs, `controller_answers`, needs /healthz through that Service. docs/how-to/farm.md tells others to copy the probe. A farm that is only readable, at a bucket's quota, is hidden in the same way.
- **Why it is open:** No fix has been tried yet. The tester suggested this: clients can reach a controller while none leads, by the chart's Service, its probe, or what /readyz says. Or they outlast a Service with no endpoint.
- **Test:** [its reproducer](../../reproducers/open/helm-chart-fails-ci-jobs-in-a-store-outage.sh).
