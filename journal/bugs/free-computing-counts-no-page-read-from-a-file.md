# With free computing, pages that were only read from a mapped file are in no figure

Open. Its script is in `reproducers/open`.

- **Found by:** The model that mended [the same with charged computing](pages-read-from-a-file-are-in-no-peak.md).
- **Cause:** Only the host knows of loads, and its answer depends on its cache and its folios. A free run must be the same on every host.
- **Considered:** To start every mapping absent, as `mm/absent.rs` does for uncached files, and open 64 KiB at each fault. That ends a burst for each block, gives up past 4,000 runs, and cannot serve code. It was not built.
