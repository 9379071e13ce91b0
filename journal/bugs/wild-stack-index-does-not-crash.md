# A bad index into the stack landed in the guest kernel's heap

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** Eight stores of eight that kill a program on Linux did nothing, so it passed.
- **Cause:** The first stack ended two pages under the kernel, whose writable heap takes 16 GiB.
- **Fix:** 128 GiB lie unmapped between them, which covers any 32-bit index into elements of up to 32 bytes. A pointer that happens to name the kernel still reaches it.
- **Test:** `memory_wild.c`.
- **Cost:** A program under ThreadSanitizer has 320 GiB for its mappings, and had 448.
