# Stores to a mapped file just after a large write are never lost

- **Found by:** The author of [the fix](../disk-ways.md#pages-that-were-left-open), a model.
- **How it shows:** A store with no `msync`, 10 ms after a write of a quarter of the member's memory, outlasts `lose_unsynced`.
- **Cause:** Mapped pages that are written back to make room stay open to stores, which are then not seen. A file with many such pages is closed only a second later.
- **Why it is open:** To close them at once would have a program that stores all over a large file fault at nearly every store.
- **Test:** [its reproducer](../../reproducers/open/stores-just-after-a-large-write-are-never-lost.sh).
