# `kind load` refused an OCI archive

- **Found by:** A tester, which was a model.
- **How it showed:** The episode failed, though it had taken its image from that archive.
- **Cause:** The stand-in read only Docker's `manifest.json`, plain or with gzip.
- **Fix:** It reads an OCI index too, and zstd. See [the design](../other-tools-input.md).
- **Test:** `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`.
