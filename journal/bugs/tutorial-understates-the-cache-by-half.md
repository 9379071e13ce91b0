# The Kubernetes tutorial understated the cache by half

- **Found by:** A tester, a model.
- **How it showed:** It said about 1 GB. Its first run left 2.1 GB there, and the whole tutorial 2.6 GB.
- **Cause:** The nodes' image is kept as an archive and unpacked too.
- **Fix:** The tutorial gives the tester's figures, rounded up.
- **Test:** None. Only the manual changed.
