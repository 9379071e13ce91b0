# A placeholder library that came after the boot swallowed assertions

- **Found by:** A model that tested clients. It was what [own-voidstar-library-swallows-assertions](own-voidstar-library-swallows-assertions.md) left.
- **How it showed:** A member installed a stub `libvoidstar.so`, or ran a container with one, and its false `always` passed.
- **Cause:** The kernel laid its library over the member's only at the first boot, and only in the member's own root.
- **Fix:** When a dynamic linker opens a file of that name with other contents, it gets a memory file with Lockstep's. The library's call passes every
  seccomp filter, since a container's refuses calls that it does not know.
- **Test:** `assertions::a_placeholder_that_comes_after_the_boot_does_not_keep_assertions`, with a replaced link, a write through the link, and a root and
  filter of the program's own.
- **Cost:** One comparison of flags in each `open`. Not measured. With musl or a static glibc, the linker's calls cannot be told from the program's, so
  one that reads such a file with `O_CLOEXEC` sees Lockstep's too.
- **Not taken:** Giving every reader Lockstep's library would break the checksums of packages and image layers.
