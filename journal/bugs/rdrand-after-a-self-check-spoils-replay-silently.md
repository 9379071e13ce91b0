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

## Marks that come back

A third model asked when a reader is known to be done with a mark, and not whether its page may run.

- **Fix:** A lifted mark gets a wire two pages above it. A read of that wire's first 256 bytes is a reader that has passed, and [at the page's next fetch](self-check-in-three-streams-sees-a-mark.md) the mark comes back behind a new wire, so a later check lifts it again.
  A read further in is taken for a table, and the wire moves up. A page that had not run also loses its right to, and its first fetch brings the mark back.
- **A wrong guess:** The wire above alone passed our test and failed the script five times of five, since that stops reading on the mark's own page.
- **Only argued:** To bring marks back at the next call. A signal in the middle of a check would then make a certified library refuse to start, now and then.
- **Test:** `telltales::its_telltales_are_still_named_after_it_has_checked_itself`, for a page that has run, one that has not, and a check that ends there. Each checks itself three times, and replays if it draws nothing.
- **Cost:** A few faults for each marked page and check. It was not measured.
- **Left, by reading:** A file whose code is given another protection, and a page that had run where the reader stops short of the wire above. They go with [the other unsearched code](rdrand-spoils-replay-silently.md).
  A check would see a mark if it first ran that page while it was reading the same page below the mark.
  A tester, also a model, showed three more: a check that reads backwards, over 64 checks, and pages that are dropped after one. `reproducers/open/rdrand-after-some-self-checks-spoils-replay-silently.sh` has them, all mended, and the reader that stops short.
