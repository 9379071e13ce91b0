# `rdrand` in a file with AES instructions spoiled a replay, and the report did not say so

- **Found by:** The design review of 4f9a60a0, by a model.
- **How it showed:** A program with `aesenc` and an unguarded `rdrand` was called replayable, and its replay differed.
- **Cause:** A file with AES instructions got [no marks](../telltales.md) on `rdrand` and its like, since a certified library hashes its own code and would refuse to start.
  That spared every program that merely encrypts.
- **Fix:** Such a file is marked like any other. If its mapping is over 64 KiB, each marked page starts as a [wire](patched-calls-fail-a-self-check.md): a read takes the marks back before it sees one,
  and a fetch moves the wire to the nearest page below that has not run. A read of a wire now takes back only what lies above it. Otherwise a static Go program with BoringCrypto would have lost
  its patched calls, which are at its start, to its library's self-check.
- **Test:** `telltales::so_does_one_that_also_has_aes_instructions`, dynamic and static, whose program 4f9a60a0 calls replayable. `code_for_cryptography_reads_as_it_was_built` guards the other side.
  A Go 1.26 program with `GOEXPERIMENT=boringcrypto`, which has two `rdrand`s and a real self-check, passes and replays. So do `openssl rand` and Node's `crypto`.
- **Cost:** One `mprotect` and one copied page for each marked page of libcrypto at each `exec`, and a few faults. It was not measured.
- **Only argued:** Taking the marks back when the file itself runs `cpuid` needs no wire, but a static glibc always does. Running the page closed, as generated code, misses `main`, which is entered with no call since `_start`.
- **Left:** A library that has read its own code, and then runs `rdrand` without asking `cpuid`. A self-check would see a mark if every page from the start of its range to the mark had run before it.
