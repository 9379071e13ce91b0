# Each file of a suite asked Python where it lives

**Symptom.** `lockstep run` of 480 files of `benches/suite.py` took 378 s to submit its batch, on four cores of a crowded machine. No host had anything to do meanwhile. A run of 72 files on an idle machine took 22 s.

**Cause.** Each `[test]` is given the user's toolchain, which the command found anew for each file. That ran `python3` and `python` through pyenv's shims, at a third of a second a file. It also hashed the 15 MB program of Kubernetes' nodes again for each member. On one host, with a few dozen files, neither stood out beside a boot.

**Fix.** A command finds a toolchain once for all tests that have the same files, variables and program, and hashes each of its own programs once. The same submission took 10 s, with the upload of 1 GB, by an optimized development build.

Tests whose variables differ still ask once each.
