# `rdrand` in a file whose marks were taken back spoils a replay, and the report does not say so

- **Found by:** A tester of other models' fixes, which was a model.
- **Cause:** A large file with AES instructions [loses its marks](rdrand-beside-aes-spoils-replay-silently.md) when it is read or given another protection, so that a certified library can start.
- **Only argued:** The marks could return when their page next runs. But such a library hashes itself with code that may lie on that very page, and would then refuse to start.
  Calling the run not replayable would bar every certified library, though they all ask `cpuid` first.

## A second look, by another model

**The one rule that cannot have the bug:** a page that loses its marks also loses its right to run, and if it runs again, the run is called not replayable. It was built (cb605b96), tried once on each of these, and reverted.

| program | with that rule |
|---|---|
| the script's | says that it cannot be replayed |
| Go 1.26 with BoringCrypto, which makes an ECDSA and an RSA key; `openssl speed` and `genrsa` | still called replayable |
| `code_for_cryptography_reads_as_it_was_built`, whose `main` shares the marked page | **loses its replay**, though it never runs the telltale |

We had expected BoringCrypto to lose its replay, and did not check whether its marks had gone. But any read of a wire takes back the marks above it, and counted calls lay wires all over a large library.
So by our reading of the code, a table in libcrypto's text could take the replay from an ordinary program, in some runs and not in others. That is worse than this bug, which needs a program that checks its own code and never asks `cpuid`.

Stepping through such a page would be exact, and was only argued: at some 10 µs an instruction it needs a limit, and at the limit the same choice comes back.
As it is, the replay itself says that it differs, with exit code 3.
