# `rdrand` in a file whose marks were taken back spoils a replay, and the report does not say so

- **Found by:** A tester of other models' fixes, which was a model.
- **Cause:** A large file with AES instructions [loses its marks](rdrand-beside-aes-spoils-replay-silently.md) when it is read or given another protection, so that a certified library can start.
- **Only argued:** The marks could return when their page next runs. But such a library hashes itself with code that may lie on that very page, and would then refuse to start.
  Calling the run not replayable would bar every certified library, though they all ask `cpuid` first.
