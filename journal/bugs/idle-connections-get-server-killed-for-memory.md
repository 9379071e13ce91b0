# Idle connections kept their buffers, so a small server was killed for memory

- **Found by:** The tester of the network, which was a model.
- **How it showed:** A server of 6 MiB with 600 idle connections was killed, though its sockets were empty.
- **Cause:** A drained buffer kept its allocation in the kernel's heap, and only its bytes were counted.
- **Fix:** A buffer moves to a smaller allocation once it holds under a quarter of its most, and keeps about 2 KiB when empty.
- **Test:** `a_buffer_that_is_nearly_drained_gives_its_memory_back` in the stack's `buffers.rs`.
- **Cost:** Draining a large buffer copies up to a third of it again, and each message over 2 KiB allocates. Not measured.
