# On a full etcd, `collect` of a running batch saved nothing and never ended

- **Found by:** The tester of the operator's tools, which was a model.
- **How it showed:** It printed nothing for 75 s.
- **Cause:** The stream failed in the poll that gave its verdicts, so the server dropped them unsent, and the client asked again for ever.
- **Fix:** A failing body waits a moment, so that what came before is sent. After a break the client catches up without following, and then follows
  again, which gets the 507.
- **Test:** `reproducers/mended/full-store-hangs-collect-of-a-running-batch.sh`.
- **Cost:** One more request after each break.

Since [etcd has gone](../one-truth.md), the script has a bucket at its quota.

It came back with 8077012d, by which `collect` waits an hour for a store that is out. A store that still answers reads no longer counts as out.
